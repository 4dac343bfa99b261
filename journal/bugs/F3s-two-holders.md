# F3s: a client missed its reset when two dead gateways might have had it

**Found by:** F3's reproduction, in which two gateways of six lose power. Their clients must be reset within 200 s, and the last was after 214.

**How it showed.** Most were reset at the verdict, after 182 s. The rest were reset at their own next try. The machine was busy, so the lab took about 2 s over each power cut.

| seconds between the two cuts | late clients in 0.2.0 | before the fix | after it |
|---|---|---|---|
| 2 | 0 of 46 | 5 of 48, and 2 of 36 | 0 of 40 |
| 4 or 5 | 5 of 36 | 5 of 43 | 0 of 41 |
| 7 or 8 | 2 of 28 | 2 of 43 | not run |

**Cause.** The second gateway was dealt a fifth of the first one's buckets before it was missed. Those then had two holders, and since [K40](K40-a-stale-waiter.md) the gate made no note of a client in such a bucket.
So 0.2.0 had it too. But successors now come 2 s sooner, so two failures that used to count as one no longer did.

| option | verdict |
|---|---|
| list it, as K40's cost | The promises page has no such exception, and failover's new speed had made it likelier |
| deal later again | New clients would pay for it at every failure |
| note the client for the route's holder alone | That is K40: the other holder may live, and have served it |
| have the agent remember each bucket's holders | It covers any number, but holders are struck off between its looks, so it must guess |
| **the note names both, and both must die** | Chosen. It takes four bytes, in a map that 0.2.0 lacks |

A note of two is forgotten if either holder is heard. It is also forgotten if its bucket ceases to be quiet while one is not yet dead, since that one must have given its list, and the note would hold back a paced reset.
That rule needs members that are no older than the routes, so the agent now reads the waiters first. A note of two never replaces a note of one.

**Left.** With three holders or more there is still no note. That is in H30b.

**Tests.** `TestTheClientsOfADeadGatewayAreResetAtTheVerdictThoughItsSuccessorDiedToo`, `TestAWaiterNamesBothOfTwoHolders` and `TestAWaiterOfTwoHoldersIsResetOnlyOnceBothAreDead`.
One case of `TestAClientThatAThirdGatewayMayHaveIsNoWaiter` demanded no note with two holders, and now demands that with three. The last two tests have its old input, and demand that no reset follows while either holder lives.
