# K12: a lost roll is not given its own timeout

**Open.** No fix has been tried.

**Cause.** The daemons put back only that a roll had not ended, and not its timeout.

**Test.** `TestAPausedRollThatTheStoreHasLostIsGivenItsOwnTimeout`, which is expected to fail.
It reads the wait that `--abandon` announces: 20 s, for a lock of an hour.

**The fix to try.** Keep the timeout beside `Members.Rolling`, and put back the longest that any daemon remembers.
