# W68b: the store loses an operator's order before the boot has read it (open)

**Found by:** the tester of the operator's tools.

**How it showed.** After a plain reboot, and before `relay-undrain` had finished, `relay drain gw1` exited 0. The store then came back empty. The boot refilled gw1, and the power-off reset its clients.

**Cause.** The fleet restores "drained", but nobody remembers the [order](W13-whose-drain.md). The boot read it only once a worker listened, which can take for ever.

**Fix, in part.** While it waits for a worker, the boot reads the order twice a second, and removes its note if there is one. What is left is a loss before `relay-undrain` has started, or between two of those reads.

**Test.** `TestABootDropsItsNoteForAnOperatorWithoutWaitingForAWorker` fails without that. `TestAnOperatorsDrainOutlivesALossOfTheStoreBeforeTheBootsUndrain` shows the rest, as the tester's case still does.

**What lost.** The shutdown could mark the drain as its own, or put the store's generation in its note. But after a loss the two cases look the same, so every plain reboot that met one would stay drained.
To tell them apart, agents and fronts must remember the order and restore it, which changes their protocol.

**Cost.** One more read of the store for each poll of a booting host.
