# H29c: what an agent's budget of descriptors left out

**Found by:** CI, in `TestAgentsWithFewDescriptorsTakeTurns`: "an agent ran out". A model that studied that failure forced it, and another read its fix and found the fourth cause.

**How it showed.** An agent with a limit of 256 admitted more sockets than it had descriptors for, and dropped a worker's link. The test passed 14 times of 14 by itself.
Sleeps of 27 ms, as late as CI's host had run, made it fail.

**Cause.** The budget counted loans that were under way, and the agent holds more than those.

| not counted | forced by a sleep | failures before | after |
|---|---|---|---|
| Sockets whose loans have ended, until they are woken or discarded | before waking | 4 of 4 | 0 of 8 |
| Duplicates that a link has yet to close | before closing | 3 of 3 | 0 of 4 |
| A Prepare with more sockets than its Offer, such as 38 for 0 | both | 1 of 4 | 0 of 16 |
| What a worker's restart borrows | none: found by reading | 512 borrowed with room for 5 | 5 |

Each row's "before" has the fixes above it. Which of them CI met is not known.

**Fix.** `spareLoans` counts all four, a target checks it again when the Prepare comes, and a restart borrows no more than it leaves.

**Tests.** `TestATargetHasNoRoomUntilItsAgentHasLetGoOfTheLastSockets`, `TestDuplicatesThatALinkStillHoldsLeaveLessRoom`, `TestAPrepareThatOutgrowsItsReservationIsRefusedWhole`
and `TestAWorkersRestartBorrowsOnlyWhatTheAgentHasRoomFor`. The fleet's test is unchanged.

**Cost.** An agent with few descriptors refuses more offers. With the usual limit the budget is 8,192, which a drain does not come near.
