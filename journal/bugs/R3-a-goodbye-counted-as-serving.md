# R3: a release that said goodbye to each arrival passed for a good one

**Found by:** a tester of 6ddb613d. The new release wrote one error line to each resumed client, and closed. The drain exited 0, and 500 of 500 were cut off. It had been known since receipts were built, and called impossible to tell.

**Cause.** Any read or write counted as serving, and nothing looked at the connection again.

**Fix.** It is impossible for one connection, and easy for sixteen. The worker says when it closes an arrival before its client has, and the source compares that share with the share of its own connections that end in as long. See [the decision](../decisions/verdicts-and-trials.md).

**Tests.** `TestWhatAServerDropsIsJudgedByWhatEndsAtHome`, and on a fleet `TestNoWayOfMovingHidesABadReleaseOrFeedsIt` and `TestAServerThatEndsItsConnectionsSoonIsDrainedAllTheSame`.

**Cost.** Every move of connections takes a second longer, and most take two. One more message when a connection that has lasted a second is closed.

## R3b, open: a goodbye that comes after the trial

No trial is long enough. Until it closes, a release that will end its clients after a second more than any trial does just what a good one does, and a drain must end.

A drain that lasts could go on watching its first handoffs until its end, and so catch a release that waits five seconds. That was weighed, and not built. The source is the control group, and it empties as the drain goes on.
So a match's end at any time in the drain would be blamed on the target, where now it is only if it falls in a trial (R3c).
