# H2b, H2c: a target that stays away

**Found by:** H2b: a reviewer of H2's first fix. H2c: not recorded. H2d: a reviewer of the fix for those two.

**How it showed.** A target's agent died just after a commit, and its host lived on. The drain failed after 35 s beside a healthy gateway, and the new clients of those buckets got no answer.
It also failed if that target merely owned the bucket of a straggler. If the target was unheard, the drain waited out the grace period, or failed after 90 s.

**Causes.** Only the source knew of a follow-up's commit. A bucket stayed in its handoff until the Ack, so its stragglers could not follow a successor. And a gateway with no agent never got one.

**Fix.** [liveness.md](../../docs/design/liveness.md#a-target-that-stays-away) has the steps. The code is `core/handoff/owed.go` and `core/placement/stranded.go`.

- A late commit is stored by its ID. Only its target takes it out of a dead source's records, so nobody can delete one that is unread.
- The source lets go of a bucket once the store has a later claim that the fronts follow. It pins which buckets those were, and goes on storing their intents, so that a successor still asks the target.
- It bypasses a gateway that has no agent, as a successor already could, and inherits the buckets itself. From there they are ordinary quiet buckets.

**Tests.** `TestADrainGoesRoundATargetThatStaysAway` has four cases in a lab, with a grace period of ten minutes, and reboots the source before the target returns. Also `owed_test.go`, `stranded_test.go`,
and the simulation's `TestDesertedDrains`, in which a drained host's power-off excuses nothing.

**A bug that the fix exposed.** Four schedules of 200,000 stalled a client. A forged SYN had made a half-open socket in a quiet bucket. When the bucket moved, that stayed as a straggler, and took the packets of the
holder's live connection, since no copy is made of a straggler's. Now such a bucket does not move while it has a handshake, if a holder is heard and has yet to return
(`TestAHandshakeKeepsABucketWhoseHolderServesWithNoAgent`). So a SYN flood can still fail a drain whose target has lost its agent.

**Cost.** Two more fields in the store, which count only once no living gateway is of 0.1.0. A follow-up whose Ack is 200 ms late costs two writes. A source reads a census every 2 s while it waits.
The clients that an agentless gateway has in those buckets depend on another gateway's copies until its agent is back.

**Still open.**

- H2b. A target that has voted cannot know whether it has the connections. To power it off could lose them, and to wake them could make two senders, so no drain of it can succeed until its source
  speaks or is dead. It waits 90 s, since to stop at the promised 35 s would fail a drain that can succeed (`TestADrainWithAnUnheardPeerStopsAfter35Seconds`).
  That was tried: with 35 s, `TestADrainWaitsOutTheGracePeriodOfItsTargetAndNoMore` fails. For their first 35 s the two tests show a drain the same things, and one wants it to stop where the other wants it to go on.
  So no drain can keep both promises, unless a target could pass on connections that it is in doubt about, which this protocol has no way to do.

## H2c: an owner that was moving the bucket on

**Cause.** If the agentless owner had planned to move the bucket, a third gateway may have it, so the source took nothing, and its drain failed.

**Fix** (`placement/stranded.go`). The source bypasses the owner all the same. The third gateway then inherits those of the planned buckets that have stragglers elsewhere, as it would if the owner had failed.
If it has no agent either it is bypassed too, and the source takes them. So it does if that one is drained or has failed.

**Tests.** `TestADrainGoesRoundAnOwnerThatLostItsAgentInAMove` in the lab. `TestABucketThatItsOwnerWasMovingOnIsTakenByOneGateway` replaces a known-bug test that wanted the source itself to act. It still forbids the source to take what the third may have.
The simulation seldom gets there: 8 such claims in 5,000 deserted drains. So it was also run with an agent stopped whenever its gateway began a move while another was being drained of stragglers. That made over 1,300 in 15,000 schedules, and broke no promise.

**Cost.** A bypass now makes up to four more gateways read a census. The owner's own clients in those buckets depend on the third gateway's copies until its agent is back.

**If the third gateway had voted,** and not heard the decision, it inherited the bucket but took no follow-up, since a bucket could be in one handoff only. The simulation's flood 7249479 showed another form:
a holder lost power between the owner's vote on its follow-up and the decision, and a second holder's drain waited for its death.

Both kinds of handoff hold their flows one by one, each by its own slot. So once a decision is 500 ms overdue, the owner takes other holders' lists and follow-ups beside it (`takesAnother`).
A list that names a tuple which is in doubt still waits, as in H2b. Tests: `target_shared_test.go`, and the seed in `TestSeedsThatHaveFailed`.

**Review.** Without `Intercept` the lab's test failed in two cases of three; in the third it passed all the same, which was not traced. With it, the drain also ended when the owner's agent was killed before its Prepare,
came back 12 s later, or the third gateway's agent restarted. With the owner's killed just after its commit, one drain of the two in which it stayed away failed, which fits a decision that had not left yet.
That drain gave its stragglers' first reason for staying, and did not name the gateway with no agent.

## H2d: the fix lost connections with the store

**How it showed.** Once the drained source was off, only the store had the commit. If that was then lost too, the target discarded the connections, with input that had been acknowledged.
The simulation had been given an excuse for it.

**Fix.** A drain writes its late commits among the members, just before the barrier that it sets for the fronts. Every daemon pins the members, a front does so before it passes a barrier, and all
give them back to an empty store before any census can be read. So exit 0 means that every front in use has the commit. A census deletes those that are for its reader, or for the dead.

**Tests.** Two more cases of `TestADrainGoesRoundATargetThatStaysAway`, in which clients are reset without the fix, and `TestACommitThatADrainLeftOutlivesTheStore`. They replace a test that gave a lone target no word of
the commit at all, which no safe target could pass. The simulation's excuses are gone, and half of `TestDesertedDrains` now loses the store.

**Cost.** One more kind of key, which 0.1.0 ignores, and two more requests in a drain that leaves a commit. A key stays until some census has no more use for it.

**Review** of H2b and H2c, by somebody who did not write them. Besides H2d, it found that the lab case of a follow-up could spring on a handoff that carried nobody, and mended that.
The cases with no agent also passed with a grace period of 10 s, and an agent that came back 40 s after the power-off. `checkEmpty` now wants a commit for the target of each intent that is left.

**Review of H2d,** by somebody who did not write it, in a lab. The target's 24 connections were dormant, its agent dead and the drained source off, and then the store was lost. All 24 lived in each case:
a second loss 5 s later; the third gateway rebooted and both fronts' daemons restarted, so that only their pins had the commit; and those daemons started 20 s after the target's agent, which stayed in doubt until then.

It found a fault in the tests. A trap that nobody lifted was closed by the garbage collector, and its agent then went on. One of those runs so activated before it was killed, and passed for nothing;
it was run again. `TestADrainGoesRoundATargetThatStaysAway` could do the same. A trap now holds until it is lifted, and that test's six cases still pass.
