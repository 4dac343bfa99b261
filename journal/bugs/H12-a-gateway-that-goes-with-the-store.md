# H12: a gateway that went with the store's contents got no successor

**Found by:** H12: the review of 10ca791. H12e: the simulation, in a review of the fix. H12f: the simulation.

**How it showed.** A gateway was frozen just as the store came back empty. Its new clients waited until it was back or dead.

**Cause.** Nobody could inherit until every gateway had put its claims back, since a missing one may have connections in any bucket.

**A fix that failed.** The restoring ended once the missing gateway was unheard, and the others adopted the unclaimed buckets when it could reset nobody. It counted as a holder of every inherited bucket, by its address alone.
Since an agent of 0.1.0 would reset its clients, that was done only for one missing gateway, among later builds. The test passed, and so did chaos. The simulation did not:

1. Buckets stayed quiet for ever, awaiting an incarnation that nobody had. Asking the store again when that gateway returns ended nearly all of that.
2. Then 17 schedules of 50,000 lost a connection. In the one that we followed, the new owner did not know the returning gateway for the holder that it awaited, and disowned its stragglers. Matching by address ended those.
3. Then 4 of 270,000 still failed: one lost a connection, one let a gateway be powered off too soon, and two left a bucket quiet. Those seeds pass without the change, but then take another course, so the faults may be older.

That code is gone, so its four schedules cannot be replayed. What follows is an inference. It ended the restoring, on which a drain's last wait depends: hence the power-off.
It took a list of holders for complete when it was not. And it lacked the refusal below, without which the new fix also left two buckets quiet.

**Fix.** The restoring does not end. Once no front hears any missing gateway, and every front has said whom it remembers, a front marks them as skipped. When their right to reset has run out,
the first four gateways read a census, raise their claims and adopt what nobody claims. That census names no holders, so those buckets stay quiet, do not move, and send the skipped their copies.
The first whole census names the holders as usual, by their true incarnations. No drain ends meanwhile. An older agent sees only that the store is being restored, and does nothing.

**Two bugs in that fix.**

1. A skipped gateway could return, and finish an offer from before the loss, for a bucket that had been adopted. That left two owners, and a quiet bucket, in 2 of 20,000 schedules of `TestSkippedGateways`.
   No bucket is now taken from a gateway that is returning (`TestAReturningGatewayGivesNoBucketAway`).
2. By reading: after two losses in a row, it may return with a claim above the floor that the others knew. Its successor now cedes (`TestASkippedGatewayThatReturnsWithAHigherClaimKeepsItsBucket`).

**A bug in its model.** Seed 162148 left a front on a lost claim of the same epoch as the new one. The simulated store raised its floor by what the fronts had only when the adoption began, and not at a skip.
The real one has each front's floor before either barrier passes.

**Tests.** `TestAGatewayThatGoesWithTheStoresContentsGetsASuccessor`, `TestASkippedGatewaysBucketIsAdoptedOnceItCanResetNobody`, `TestSkippedGateways`.

**Cost.** One field in a gateway's record. Four agents read a census every 2 s for as long as it lasts. Each packet that they have no connection for is copied to every skipped gateway.

**Still open.** That copying was why at most 12 were skipped, [until the fronts gave their tables](../decisions/spreading-successors.md) (`TestARackThatGoesWithTheStoresContentsGetsSuccessors`). Nor is any while the fronts hear one that is missing, which is serving by its own routes,
and whose buckets cannot be told from the others'. Only the fronts' tables could say whose each bucket was.
Nor while a front runs without its daemon, since it may remember a gateway or an epoch that nobody else does.

**Review.** The change for seed 162148 was right, but the model still took its floor from gateways that were away, which no real store can. It now takes the fronts' floor, and each gateway's as that joins.
`TestSkippedGateways` also loses the store again just as a gateway raises its claims. That showed four bugs, all after two losses in a row:

| What broke | Cause | Fix | Test |
|---|---|---|---|
| A bucket had two owners for ever. Or a front went on steering to a gateway that was drained | The successor chose the very epoch that the skipped gateway had. Each front kept the claim that came first | A tie goes to the gateway that is not current, whose claim will be raised or inherited | `TestATieGoesToTheClaimThatWillBeRaised` |
| The successor's connections were destroyed | It ceded to a higher claim at once. The returning gateway expected no stragglers yet, and disowned them | It cedes only once that gateway is current, and so has made the bucket quiet | `TestASkippedGatewayThatReturnsWithAHigherClaimKeepsItsBucket` |
| The same, if the successor was returning too | That cedes by another path | A gateway that is not current disowns nobody. The holder tries again | `TestAReturningGatewayDisownsNoStraggler` |
| **H12e.** A repeated last FIN drew a reset | A holder's TIME_WAIT loses to the owner's open socket, even if it is the newer | It wins if both dates are known, and its own is surely the later, unless the owner is a successor | `TestANewerTimeWaitBeatsTheOwnersAbandonedConnection` |

H12e failed about 1 in 50,000 of those schedules, such as seeds 1152921504606878630, 1152921504606906047 and 1152921504827849919. Its test lost its mark, and `TestATimeWaitHasItsTupleOnlyIfItIsKnownToBeTheNewer` has the other cases.
The risk is that a TIME_WAIT which is dated too late would now end a live connection. By reading, no SYN can do that, forged or late: one that is answered ends the TIME_WAIT first.
What is left is a date from the agents' tables that belongs to another flow, which takes the same place and the same 16-bit tag.

**Second review.** That missed [a pause that a gateway's clock does not show](X12b-a-pause-makes-a-socket-look-new.md). Its TIME_WAITs then looked newer than its successor's live connections, and ended them.
So an owner that inherited the bucket from another keeps the old rule, until its epoch changes (`TestAPausedGatewaysTimeWaitDoesNotEndItsSuccessorsConnection`).
The owner in H12e has always raised its claim. The owner in H12e's test now does so too, and its assertion is the same.
Only the third seed still fails without H12e's fix, since the model has changed. It passes with the narrower rule, as did `-schedules 100000` and 100,000 schedules of `TestSkippedGateways` itself.

**H12e is open again, in part.** That rule still ended a live connection after a restart, a handoff or a raised claim, which is worse than a reset for one that has ended.
[The rule that replaced it](X12b-a-pause-makes-a-socket-look-new.md) covers only an owner's socket that began before its last proof of having no successor. In the third seed it began while the store was out, so that seed failed again
(`TestANewerTimeWaitBeatsAConnectionThatNoProofShowsToBeTheOlder`).

`TestASkippedGatewayThatReturnsWithAHigherClaimKeepsItsBucket` is as strict as it was: it still demands the cession, and now also that it does not come early.

By reading only: a skip declares nobody dead, and a gateway that joins gets a record without the mark. An agent of 0.1.0 lacks both refusals, so the bugs that they cure remain while it runs.

**H12f.** One of 100,000 fresh schedules of `TestSkippedGateways` never settled (seed 1152921504847869753, with and without the changes for X12b). A gateway raised a claim to 1038 just as the store was lost again.
No front saw that, but it told a holder, which had already joined the new store. Then it died. The holder adopted the bucket at 1037. Its own route is higher, so it never takes that claim, and the adoption never ends
(`TestABucketIsAdoptedThoughItsLostOwnerToldOfAClaimAboveTheFloor`).

We tried having a successor claim at least the epoch that a skipped gateway had told it of. That test and the seed passed, and so did 81,000 fresh schedules, but none of those reached the new code.
It failed when the gateway died before the adoption. By reading, so it would if the word came after the claim was stored, or came to a holder that is not the successor.
Outbidding whoever told it would cover the first, but could take a bucket from a living owner, which nothing would then make cede. So it is not used.

It was [fixed at its cause](H12f-a-floor-below-a-lost-claim.md) instead.

## Beside a stopped agent

One stopped agent kept every missing gateway from being skipped, since its buckets were as unclaimed as theirs. But a front already stores which buckets it steers to each gateway that it skips.
Now, while a missing gateway is heard, only those are adopted. That gateway gets their copies too, for it may have stragglers there, or a commit that no front saw.

**Tests.** `TestAGatewayThatGoesWithTheStoreGetsASuccessorBesideAStoppedAgent`, and `TestSkippedGatewaysBesideAStoppedAgent` in the simulation, whose store now has the fronts' tables.

**Left.** At most three may be heard, since a packet has 16 copies and the skipped may need 12. A front without its daemon still stops any skip. Nothing was built for that.
