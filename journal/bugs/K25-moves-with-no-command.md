# K25: connections move with no command

**Found by:** K25: not recorded; the review of 10ca791 listed it from the record. K25b: that review. K25c: not recorded.

**How it showed,** by reading. A gateway and its successor both return from a cut, and the successor's agent restarts. It then asks the first gateway for the bucket, whose connections move.

**Cause.** Whom a successor stood in for (`keptFor`) was only in its agent's memory.

**Fix.** It is pinned in the memo before the routes say that the buckets are ceded, since a route has no bit to spare. An agent that restarted before it ceded takes the name from the quiet route, which says who gets its copies.

**Tests.** `TestASuccessorWhoseAgentRestartsLeavesTheFirstOwnerItsBucket`, which now hands the new agent that note as well as the route,
`TestASuccessorWhoseAgentRestartedBeforeItCededKnowsTheFirstOwner` and `TestAnOldStandInIsForgottenWhenTheBucketIsCededAgain`. All are in the core.

**An agent that died in mid-cession** still forgot, since the note was written at the end, and the hold's route names nobody. It is now written first, and read back for any quiet bucket.
`TestASuccessorWhoseAgentDiesWhileItCedesKnowsTheFirstOwner` fails without that. Two tests above now look for the note one step sooner.

**Cost.** One write of the memo, before any packet is held, and only on a gateway that was standing in.

**K25c.** An ordinary handoff's route names nobody either. So a successor whose agent dies in one, and which must cede before its next census, asked for that bucket back like any gateway that returns.
Both parties now write the memo in a handoff of a quiet bucket (`TestASuccessorWhoseAgentDiesInAHandoffKnowsTheFirstOwner`). In a flood all are quiet, so the source that has just handed one over is left out, and nothing is written then.

**Review.** By reading only. Nothing holds the memo's lock while it waits for the store or the loop, so the write cannot hang a cession.

## K25b: stragglers follow after a cancel

**Not a bug.** P39 says that nothing moves unless a command asks, and the drain asked for these. P22 says that a straggler follows later. The test that was expected to fail
demanded the opposite of P22. `TestAStragglerFollowsItsBucketThoughTheDrainIsCancelled` has the same steps, and the operating guide now says where a cancel stops.

Either other behaviour would break a promise. If the stragglers stayed, they would depend on two hosts for as long as they last (P22).
If the cancel asked for the bucket back, every connection that had gone with it would move again, though `undrain` must move none.

**Review.** By reading: agreed. No promise says that a cancel stops in mid-bucket, and the new test has the old one's steps and pins P22.

**Review of K25c.** Only read. Its test has the same assertion as before, and `quiet_moves.txt` gains only the new write.
