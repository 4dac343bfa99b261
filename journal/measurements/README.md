# The measurements

These are runs of past builds. [The documents](../../docs/measurements.md) have the current figures.

<!-- Written by scripts/index-journal.sh. -->

- [A million on one gateway, with the source, the targets and the clients apart](a-million-on-separate-machines.md)
- [A sixth of the fleet at once](a-sixth-at-once.md)
- [The baseline](baseline.md)
- [Four ways to empty a gateway](comparison/README.md)
- [What removing the causes cost a drain](cost-of-the-causes.md)
- [What the fixes cost a drain](cost-of-the-fixes.md)
- [The figures that were published with 0.2.0](figures-up-to-0.2.0.md)
- [500 gateways on separate machines](five-hundred-on-separate-machines.md)
- [The speed of each interface](interfaces.md)
- [Nine of 48 gateways, warned in a burst](nine-of-48.md)
- [Peek, birth and late closes, on 32 cores](peek-and-birth-on-32-cores.md)
- [Rolling 500 gateways on one machine](scale.md)
- [Simulating 30 million connections](scale-simulation.md)
- [A fleet on separate machines](separate-machines.md)
- [60,000 on separate machines, and an hour's run](separate-machines-2.md)
- [What a worker spends, and why a burst stalls](serving-in-a-burst.md)
- [The work on speed, against its targets](speed-against-its-targets.md)
- [The handoff's first step, on 32 cores](step-one-on-32-cores.md)
- [The speed targets, measured](targets.md)
- [The speed targets, on the harder load](targets-2.md)
- [The speed targets, after cheaper serving and cheaper moves](targets-3.md)
- [What receipts and lending cost a drain](what-receipts-and-lending-cost.md)
- [What the later fixes cost a drain](what-the-later-fixes-cost.md)
- [Where the time goes, at full size](where-the-time-goes.md)
- [Why a million do not move, and what a dense drain waits for](why-a-million-do-not-move.md)
