# A drain asked only its proven targets, though they had failed

A drain's later round asked only the half of its targets that had taken most of their shares. It took their answers as those of the
whole fleet. But targets that keep up together, as one zone's do, can also fail together.

**How it showed.** In a lab of 20 gateways with 65,536 buckets, the agents of all 16 targets of `drain --within 50s` were stopped when
about 72% of the buckets had gone. The other three gateways were well.

| build | result |
|---|---|
| the proven half alone | exit 1 at 33 s, "there is nowhere to go", in both runs |
| no proven half | exit 0 at 36 s |
| the fix | exit 0 at 37 s |

With fakes, three more followed from the same cause. A warned gateway spent six seconds on silent probes and missed its deadline.
One that found a single proven target gave it all that was left. One whose proven targets had lost a port gave them its buckets and
failed, though hundreds could serve every port.

**The fix.** The proven targets get one second. Unless three quarters of them answer with nothing against them, the same look goes on to
the usual choice. That fraction is the one below which `holdBack` would make another look anyway. The price is up to one second when they
have failed. Nothing is proven by a round that leaves nothing, so the search for a straggler's new owner is not narrowed.

**Not chosen.** To ask the proven and the others at once would save that second, but would bring back the probes that the proven half is there to spare.
