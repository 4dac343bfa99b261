# K25: connections move with no command

**Open.** No fix has been tried.

**Cause.** Whom a successor stood in for (`keptFor`) is only in its agent's memory. As for K25b, a straggler follows its bucket whether or not a drain is running.

**Test.** `TestASuccessorWhoseAgentRestartsLeavesTheFirstOwnerItsBucket`, which is expected to fail.
`TestNoStragglerMovesOnceItsDrainIsCancelled` shows K25b. Both are in the core.

**The fix to try.** Keep `keptFor` in the gate, or read it from the store's holders. For K25b, have a cancel ask for the buckets back that have stragglers here.
