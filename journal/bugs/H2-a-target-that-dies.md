# H2: a target that died in a drain failed it

**Found by:** H2: the review of 10ca791, which reproduced a known issue. H2b: a reviewer of the fix.

The first fix, below, has since given way to [one that does not wait](H2c-a-target-that-stays-away.md). What became of the stragglers is at the end.

**How it showed.** A target lost power between a commit and its acknowledgement, and stayed off. The drain exited 1 after 35 s,
with a healthy gateway serving. The source's stragglers in those buckets waited 7 s.

**Cause.** Only an acknowledgement or a proved death ends a commit, and the drain's 35 s were shorter than the grace period.

**Fix.** While a handoff's other party is unheard, a drain waits up to 90 s, and says that `relay dead` would end the wait.

**Tests.** `TestADrainOutlivesATargetThatDiesAfterACommit` and `TestADrainWaitsOutTheGracePeriodOfItsTargetAndNoMore`.

**Why it does not end sooner.** The target may be only cut off. A follow-up's commit is recorded nowhere but on its source, so a target
that returned to find the source off would discard live connections. A bucket's commit is in the store, but the source's gate rebuilds
that record from the bucket's route, which it would have to give up for its stragglers to follow the successor. That was judged from the code, and not tried.

**Cost.** Such a drain takes the grace period and about 10 s more. With a grace period over about 80 s, or while no death can be declared, it still fails.

**The stragglers' 7 s.** The fronts send their packets to the dead owner. It takes 3 s to be unheard, and a successor must
then wait 3 s for its right to reset to run out. Taking the bucket back cannot beat the first 3 s, so 200 ms needs fronts that know
where stragglers are. `TestStragglersDoNotWaitForTheirDeadOwner` shows it.

**Review.** The clock began afresh whenever the peer was heard or unheard, so one that came and went kept a stuck drain going for ever. Now the 90 s
count from the last progress (`TestAPeerThatComesAndGoesIsNoProgress`). They still break the promise that a drain stops after 35 s, so that is known issue H2b
(`TestADrainWithAnUnheardPeerStopsAfter35Seconds`). Ending the drain once the store has the commit was not tried.

**Why H2 needs a change to the fronts.** A front sends a whole bucket to one gateway. While a bucket has connections on two, one set depends on the other's host, whichever the front chooses.
Steering to the source until its stragglers have gone would only make the moved ones wait for a dead source. Moving no bucket with stragglers would let one stuck client hold its bucket, and a stream of handshakes hold it for ever.
And no detector can tell a dead host from a busy one in 200 ms. So the fronts would need a route for each straggler.

**What failed: routes for stragglers, sent as signals.** We built it. Every 50 ms the source sent each front one signed signal for each straggler, with its flow's hash. The front kept that in a map for a second,
and tunnelled the flow to the source. A drain waited 1.1 s after its last signal. `TestStragglersDoNotWaitForTheirDeadOwner` then passed. P20 held in the round `target-dies`, though on that seed it also held without. It was taken out again:

- It moves the bug to clients that have none now. A route outlives its straggler's move. With the source cut off just after 30 stragglers had moved, they waited 0.84 s; without the routes, not at all.
  A shorter life lapses when the agent is busy, and a signal that withdraws a route can be lost.
- The drain's wait proves nothing. A front that gets a signal late, or an agent that has restarted, leaves a route to a host that was said to be safe to power off.
- One paused worker's 7,500 stragglers and 40 fronts would make six million signals a second.

So the routes must be stored with the claim, carry the connection's epoch, and be covered by the wait for the fronts. That changes the store's format, the fronts' digests and the simulation, and has not been built.

**What worked in part: copies to the last owner.** A front's daemon remembers each bucket's last owner. While the owner is 50 ms late with a heartbeat, and the last owner is not, the front sends that one a copy of each packet.
A copy has epoch zero, so a gate of any release drops it unless the flow has a route of its own. The original still goes to the owner. So nobody depends on a copy, a wrong guess harms nobody, and a drain has nothing more to wait for.

**Tests.** `TestStragglersDoNotWaitForTheirDeadOwner`, `TestALastOwnerTakesCopiesOnlyForItsStragglers`, `TestCopiesGoOnlyFromALateOwnerToALastOwnerThatAnswers`.

**A bug in that fix.** At first SYNs were copied too, and a holder answered one on the tuple of a straggler that had ended (`TestAConnectionOnAnEndedStragglersTupleOutlivesTheHoldersList`).
Now none is, and the copies stop the moment that the bucket has a new owner.

**Cost.** One lookup in a map, nearly always empty, for each packet at a front. While a gateway is late, its packets in up to 16,384 buckets are sent twice.

**Still open.** A front notices within 300 ms, and what a client sent before that is lost. TCP sends it again after 200 ms at the soonest, so no detector can keep the promise of 200 ms
(`TestAStragglerLosesNoPacketWithItsOwner`). That would take copies at all times, or the stored routes above.

**Earlier owners, and restarts.** A front knew of one earlier owner, and forgot it when its daemon restarted. It now keeps three, and at its start takes the holders that the store names
(`TestCopiesGoToEarlierOwnersToo`, `TestAnOwnerBeforeTheLastGetsCopiesToo`, `TestStragglersDoNotWaitForTheirDeadOwnerThoughTheFrontsHaveRestarted`). So a late gateway's packets may be sent four times.
A front whose daemon is stopped sends no heartbeats, and so cannot know that an owner is late. Its stragglers still wait 7 s. Copies at all times would cure that, and were not built.

**Review of the copies.** No fault was found. A copy for the tuple of a straggler that has ended draws a reset, which the gate keeps in (`TestACopyForAnEndedStragglersTupleDrawsNoReset`).
By hand, stragglers waited 0.2 to 0.4 s for an owner that was cut off: with every gateway its own front, and over IPv4 and IPv6 with gateways of two earlier builds.
That those drop the other copies was only read, in their source. The simulation has no such copies.

**Review of earlier owners.** By reading: these copies have epoch zero, like the first, and no SYN is copied. An earlier owner cannot reset anybody in a bucket that it forwards. The lab test passed four times of four on a busy machine.
