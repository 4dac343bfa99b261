# V17: a resumed roll took out too many fronts

**Found by:** a reading of the entry for W78. A tester then reproduced it.

**How it showed.** A roll stopped with two of four fronts out. They were undrained, and a third lost power. The resumed roll took both out at once, and left one. That breaks P56.

**Cause.** A turn that was taken up again had a check of its own, for the reserve alone.

**Fix.** That check is gone. A host that is in service again waits for the plan like any other, which keeps every limit. `--resume` also refuses an `--only` that leaves out some of its hosts, which it used to ignore.

**Tests.** `TestAResumedRollTakesHostsThatServeAgainWithinItsLimits` and `TestAResumedRollRefusesToBeNarrowed`.

**Cost.** None.
