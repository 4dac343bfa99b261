# A12: a PUB was sequenced twice after a long handoff

**Found by:** a tester of stored data.

**How it showed.** An agent paused for 310 s in a handoff. The next worker repeated the `PUB`s that had been in flight, whose IDs the log had forgotten. That breaks P86.

**Cause.** The state said for how long a `PUB` had been tried when it was saved. The time between two workers was never counted.

**Fix.** It also says when the first try was, by the log's clock, which each worker follows. The hosts' own clocks would not do, since nothing makes them agree.

**Test.** `TestALongHandoffCountsTowardsTheRetriesOfAPub`.

**Cost.** Each worker asks the log for the time every 10 s. The state has a new field, which 63ae1b46 ignores and does not write, so a move to or from that release keeps the bug.
