# K25: connections move with no command

**How it showed,** by reading. A gateway and its successor both return from a cut, and the successor's agent restarts. It then asks the first gateway for the bucket, whose connections move.

**Cause.** Whom a successor stood in for (`keptFor`) was only in its agent's memory.

**Fix.** It is pinned in the memo before the routes say that the buckets are ceded, since a route has no bit to spare. An agent that restarted before it ceded takes the name from the quiet route, which says who gets its copies.

**Tests.** `TestASuccessorWhoseAgentRestartsLeavesTheFirstOwnerItsBucket`, which now hands the new agent that note as well as the route,
`TestASuccessorWhoseAgentRestartedBeforeItCededKnowsTheFirstOwner` and `TestAnOldStandInIsForgottenWhenTheBucketIsCededAgain`. All are in the core.

**Cost.** One write of the memo, while the ceded buckets' packets are held, and only on a gateway that was standing in. An agent that dies in those moments still forgets, unless the next one reads the holders from the store first.

**Review.** By reading only. Nothing holds the memo's lock while it waits for the store or the loop, so the write cannot hang a cession.

## K25b: stragglers follow after a cancel

**Open.** `TestNoStragglerMovesOnceItsDrainIsCancelled` shows it. Neither fix was built, since each does more harm.

A bucket that has gone has connections on two gateways. If the stragglers stay, they depend on both hosts for as long as they last, and [wait 7 s](H2-a-target-that-dies.md) if the owner dies.
If the cancel asks for the bucket back, every connection that had moved with it moves again.
