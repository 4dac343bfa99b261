# K12: a lost roll was not given its own timeout

**Found by:** not recorded; the review of 10ca791 listed it from the record.

**Cause.** The daemons put back only that a roll had not ended. So after a wipe the next roll waited 20 s for a lock of an hour, whose hook could still reboot a gateway.

**Fix.** Taking the lock stores its timeout among the members. The daemons put back the longest that any remembers, and a roll that is already waiting heeds one that comes late.

**Tests.** `TestAPausedRollThatTheStoreHasLostIsGivenItsOwnTimeout` and `TestALostRollHasTheLongestTimeoutThatIsRemembered`.

**Cost.** A new key. A stale memory of an earlier roll can make the wait longer than it need be. Daemons of 0.1.0 remember no timeout.

**Review, by running.** Four pairs of memories, with timeouts from negative to the largest, came in each order, and the store was then lost again. The longer one was always kept.
