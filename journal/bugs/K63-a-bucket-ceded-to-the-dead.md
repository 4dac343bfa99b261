# K63: a drain ended while the fronts still steered a bucket to its gateway

**Found by:** the simulation, in one of about 620,000 fresh schedules: seed 810619959. It has not been shown by real faults on a real fleet.

**How it showed.** A drain was over, and the host was powered off, while both fronts sent bucket 2 to it.

**Cause.** The drain's barrier proved that each front had applied all that was stored. That is only enough if the store has a published claim above each that the gateway has given up, and one path gave a bucket up without that.

1. gw2 and gw1 are unheard. gw3 inherits their buckets, and is itself lost before it publishes those claims. So no front ever steers by them.
2. gw2 and gw1 come back, and gw3 is declared dead. Neither is fit to succeed it, since both are still returning, and neither may finish returning while gw3's claims beat its own.
3. To end that deadlock, a returning gateway cedes to a claim that is `Heirless`. So gw2 withdraws the only published claim on bucket 2.
4. gw1 is now fit, and is dealt the bucket, but takes 300 ms to publish it. gw2 is empty, its barrier passes, and the drain is over.

In that seed the bucket's packets were being forwarded to a dead gateway anyway, so no client could have told the difference. But the proof had a hole, and K62 was another way to withdraw a last claim.

**The newer code was not to blame,** though we suspected it first. None of peek, birth or the tunnel takes part. The seed that passed at 6ddb613d was 81061995, which is this one without its last digit.

**The options.**

| option | |
|---|---|
| Only a serving gateway cedes to the heirless | It may be drained a moment later, with the same result. |
| Keep the old claim until a higher one is published, as a source does | That is state which an agent's restart must recover, and it mends one path. |
| Wait until no failover in the fleet is unsettled | An unrelated death would hold up a drain with a deadline. |
| Ask the fronts | **Taken.** It checks the promise itself, whatever the path. |

**Fix.** A front reads from its table which gateways it steers to (`steering.Owners`). Its answer to a barrier lists the gateways that are not serving and still have some.
An empty gateway that is on such a list sets another barrier every 100 ms. If that lasts as long as a drain waits for fronts, the drain fails and names the front.

**Cost.** A front reads its table once as it starts, and does two more map operations for each claim. A drain that is not in this case has no more round trips. A front of 6ddb613d lists nobody, so it gives the old proof.

**Tests.** `TestADrainFailsUntilNoFrontSteersABucketToItsGateway` makes that state on a real fleet, and exits 0 too early without the fix. The seed is in `TestSeedsThatHaveFailed`.
The planted bug "a drain that does not wait for its claims" was no longer caught, because the fronts' word now stops that drain too. It is planted with fronts that say nothing, which is the check that it was.

**What the fix broke.** CI's `TestPlantedBugsAreCaught/no-epoch-check` failed: a front with that bug now held every drain up, so no gateway lost power and no client was harmed.
That test is of the checker, and is unchanged. The planted bug now also has the front deny that it steers to anybody.

At first a front kept a count for each gateway, and `TestAStaleFrontThatIsAliveHoldsADrainUpAndIsNamed` failed in CI. A front that is paused or has lost the store takes claims from other fronts in its datapath, and the count missed those.
It then said for good that it steered to a gateway that it had left, so no drain of that one could end. It could as well have denied one that it did steer to.
It now reads the whole table at each barrier while some gateway is not serving. We did not time that.
