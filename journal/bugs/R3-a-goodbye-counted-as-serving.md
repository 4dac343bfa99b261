# R3: a release that said goodbye to each arrival passed for a good one

**Found by:** a tester of 6ddb613d. The new release wrote one error line to each resumed client, and closed. The drain exited 0, and 500 of 500 were cut off. It had been known since receipts were built, and called impossible to tell.

**Cause.** Any read or write counted as serving, and nothing looked at the connection again.

**Fix.** It is impossible for one connection, and easy for sixteen. The worker says when it closes an arrival before its client has, and the source compares that share with the share of its own connections that end in as long. See [the decision](../decisions/verdicts-and-trials.md).

**Tests.** `TestWhatAServerDropsIsJudgedByWhatEndsAtHome`, and on a fleet `TestNoWayOfMovingHidesABadReleaseOrFeedsIt` and `TestAServerThatEndsItsConnectionsSoonIsDrainedAllTheSame`.

**Cost.** Every move of connections takes a second longer, and most take two. One more message when a connection that has lasted a second is closed.
