# R1: a drain exited 0 when resumed handlers closed after a second

**Found by:** a review of 6ddb613d's design, and then a tester's script. Handlers waited 2 s for a session store, and closed. The drain exited 0, and 1,000 of 1,000 clients were cut off.

**Cause.** The library stopped watching an arrival after a second, and the agent counted it as served. It did the same with one that was still resuming after 10 s.

**Fix.** Only the application takes a connection up. One that it has not touched holds up its receipt for as long as that lasts, its `Close` is reported whenever it comes, and a drain that is still waiting after 35 s fails. See [the decision](../decisions/verdicts-and-trials.md).

**Tests.** `TestAnArrivalsFailureCountsWheneverItComes`, `TestNoTimerTakesAConnectionUp`, and on a fleet `TestNoWayOfMovingHidesABadReleaseOrFeedsIt`.

**Cost.** A handler that sleeps before its first read or write, and has not called `Moving`, slows each step of a move by that long.
