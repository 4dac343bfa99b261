# W68: a shutdown took an operator's drain for its own

**Found by:** the tester of the operator's tools.

**How it showed.** A host that was gateway and front began to shut down while `relay drain` was withdrawing its front. Both exited 0. The boot refilled it, and the operator's power-off reset 52 to 62 of 150.

**Cause.** The gateway still served, so the shutdown deleted the [order](W13-whose-drain.md) as an old one.

**Fix.** `relay drain` writes the order again once the host is drained. The shutdown reads the order, then the mode, and deletes the order only if the host
serves and nobody has written it since. So a slow shutdown cannot delete the second one.

**Test.** `TestABootSparesADrainDuringWhichTheShutdownBegan` and `TestABootSparesADrainThatOvertookTheShutdown` fail without the fix. The tester's case now keeps 150 of 150.

**What lost.** If the undrain deleted the order, an older command's undrain would leave it, and a plain reboot would then stay drained.

**Cost.** One more write for each drain. If the store has just failed, that holds the command up for 5 s and is given up, since a drain can finish without the store. An older command does not write it.

**The tester of that fix** did the same to `relay drain --detach`, which did not write its order again. It now does (`TestABootSparesADetachedDrainDuringWhichTheShutdownBegan`).
