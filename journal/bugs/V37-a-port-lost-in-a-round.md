# V37: a target that lost a port in a drain was still given buckets

**Found by:** a review of 63ae1b46, in [H1b's entry](H1b-a-port-left-unserved.md).

**How it showed.** One of a target's two servers crashed 2 s into a paced drain. It got the rest of its share, and refused that service's new clients.

**Cause.** Only the source judged a target that lacked some ports, once for each round. A paced drain is one round.

**Fix.** Each offer says whether the target must have every service, and one that does not refuses. Probing more often would have left a gap, in which an unpaced drain can give all its buckets.
A host that is going down still takes such a target if it has no better.

**Tests.** `TestATargetThatLacksAPortRefusesBucketsIfItsSourceAsks`, `TestATargetThatWasChosenWithEveryPortIsHeldToThat`.

**Cost.** One field in the offer, which a target of 63ae1b46 ignores.

**Left, since no choice is better.** A host that is going down ranks such a target last, so it uses one only if no target that it may use has every service. Its buckets then have two ways to go.
If it gives them, one service's new clients are refused there. If it keeps them, it loses every connection as well, and the same gateways inherit the buckets a few seconds later.
`TestAHostThatIsGoingDownGivesNoBucketToATargetThatLacksAService` is expected to fail.

**Since then,** V37 was closed by [the rule that a gateway has buckets only while it can serve every port](../decisions/buckets-only-while-it-can-serve.md), which restates P39.
