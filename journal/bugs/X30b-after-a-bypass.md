# X30b: what a bypassed gateway takes back

**How it showed.** The check of the promises (round deadly, seed 665776) saw six clients move with no command. No byte was lost.
gw3 had been cut off, and gw1 was one of its successors. gw3 came back and was drained, just as gw1 was paused for 10 s. The drain went round gw1, and took 84 buckets from it.
When gw1 resumed it asked for all 84, as a gateway does that was down, and gw3's old clients came with them.

**Two causes.**

1. That drain had no deadline, so it should have waited 10 s for gw1. Its log shows 4 s. The wait counted from when the owner was last heard, and a gateway that has just ceded a bucket,
   or whose agent has just started, has never heard it. It now counts from the drain's start at the earliest (`TestADrainWaitsAsLongForAnOwnerThatItHasNeverHeard`).
2. A gateway's record did not say whether it had been down or only bypassed. `OnlyBypassed` now does. Such a gateway asks for no bucket in which it has no client
   (`TestABypassedGatewayWantsAnEmptyBucketBackOnlyIfItWasAlsoDown`).

**Options for a bucket in which it does have clients.**

| | who moves unasked | |
|---|---|---|
| It never asks for the bucket | all its own clients in it, since stragglers follow their bucket | Our first plan. `TestABypassedGatewayKeepsItsOwnClients` fails with it. A busy gateway has clients in every bucket, so these are usually the more. |
| It asks | those that the new owner has in it | **Kept.** |
| The bucket stays split | nobody | Not built again. [It was for X30](H1-a-sick-target.md): those clients depend on two hosts for good, and `relay move` passed them over and reported success. |

**Left (X30b).** So where both gateways have clients in one bucket, the new owner's still move. The audit's `edge-outages` can fail on that, and its judge is unchanged.
`relay status` shows a gateway whose agent does not answer as `down`, but neither judge counts a pause as an absence, and so we list it.
Since a bypass still has that price, only a drain with a deadline goes round a silent owner after 3 s.

**Cost.** One field in a gateway's record. An older daemon, or a store that loses its contents, drops it, and all the buckets then come back as they used to.
A bypassed gateway is left with fewer buckets until a rebalance. A drain with no deadline waits its 10 s even for an owner that fell silent long before.

**Since then,** X30b was closed by [the rule that a gateway has buckets only while it can serve every port](../decisions/buckets-only-while-it-can-serve.md), which restates P39.
