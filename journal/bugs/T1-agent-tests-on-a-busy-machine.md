# T1: four of the agent's tests failed on a busy machine

**Found by:** the review of 10ca791.

**How it showed.** With `-race` on three busy cores, they failed in 1 to 5 runs of 44. There was no data race.

**The cause.** Three assumed that the worker yields within the 20 ms that a handoff allows. When it did not, the first handoff committed its buckets
with no connection, which is right, but is not the case that those tests are about. The fourth gave a real drain 10 s, of which its pace spends 7.5.

**The fix.** `agenttest.StartUnhurried` adds two seconds to a handoff's deadlines (`handoff.Config.Leeway`, which no daemon sets). The three tests assert what they did.
`TestADrainNamesATargetThatLostTheStoreInAHandoffAndEndsWhenItIsBack` now sets its fault up once, where it had three tries.
The late worker has a test of its own, `TestConnectionsThatAreYieldedLateFollowTheirBuckets`.

The fourth is now two tests. `TestADrainThatGivesWayToABurstStillEndsInTime` keeps the 10 s, on a fake clock. `TestADrainGivesWayToABurstAndSaysSo` checks
that real agents notice the burst, say so and finish, within 30 s.

**Seen.** 18 runs of each passed with `-race`, six processes at once on two cores. It costs the product nothing.

**Review.** The three assert what they did, and the one that had three tries is stricter. The fourth's deadline is now checked only on the fake clock,
where a drain that goes on giving way when it is late fails it.

**Later, the store timed out.** With `-race` at a load of 200, 5 runs of 10 failed, in any test: "the store did not answer", or a target was "unreachable".
Go ran one test for each processor, so 32 fleets shared one process that got only a few. Each message waited its turn behind all of them, and a request of several hops outlasted its 2 s.
The disk was idle, and the agents did right. `agenttest` now runs six fleets at a time, and no test or timeout has changed. On two busy cores, seven tests had failed and four had hung; then all passed.
Its agents also listed the real host's addresses, and so waited for a kernel lock that labs hold. The twin has none now.
