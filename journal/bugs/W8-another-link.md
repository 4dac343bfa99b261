# W8: a dead gateway's replies took another link

**Found by:** the review of 10ca791.

**How it showed.** A gateway's link went down, and its replies fell back to the management link. They went on after it was declared dead.

**Cause.** The lease was checked on one link.

**Fix.** `gate_elsewhere` checks it on the others, with or without an Ethernet header. It does not drop everything: that would stop a VLAN's
parent, and a host whose replies have always left by another link. A connection whose SYN the gate did not deliver, such as a container's, is exempt.
A link that joins a bond or a bridge loses the filter, since nothing would replace it there.

**Tests.** `TestAGateWithNoLeaseSendsByNoOtherLink`, `TestAGatewayThatWasDeclaredDeadSendsOnNoLink`, `TestAContainerReachesTheVIPOfAGateWithNoLease`.

**Cost.** A hash and two lookups for each segment on a VLAN's parent. A container's connection that is older than the filter, or than the last 16,384,
needs the lease.

**Later.** A handoff's fence was still on one link alone, and is now on the others too (`TestAFrozenSocketSendsByNoOtherLink`). Only routes that are in a handoff count there:
one that forwards lasts, and would cut off a container's connection that the filter does not know for one.

**Review.** Two guards could outlive their incarnation, and then stop the next one's replies. One that was attached by tcx stayed on a link that had become a member
(`TestALinkThatBecomesAMemberLosesItsPinnedGuard`). And 0.1.0 replaces none, so a guard now stands aside once a later incarnation is pinned
(`TestTheGuardOfAnEarlierIncarnationStopsNothing`).
