# W13: a boot undid an operator's drain

**Found by:** the review of 10ca791.

**How it showed.** After a reboot, an operator drained a gateway whose workers had yet to start, and was told that it could be powered off. The boot's undrain then filled it.

**Cause.** Only a file on the host said whose the drain was, and an operator's drain of a drained host changed nothing.

**Fix.** An operator's drain, or a roll's, first writes `/relay/ordered/ADDR`. A shutdown that finds its host serving deletes that. The boot
undrains only if it is absent, and looks again before it moves any bucket.

**Test.** `TestABootSparesADrainThatAnOperatorOrderedAfterTheShutdown` fails without the fix.

**Cost.** One more write to the store for each drain. The key is not restored if the store is lost in that very wait, and a command of 0.1.0 does not write it.

**Review.** A detached drain, then a second shutdown and two boots, left a gateway and a front drained. After an undrain, the next boot undrained them. Nothing was found.
