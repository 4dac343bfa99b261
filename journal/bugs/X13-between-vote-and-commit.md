# X13: a target dies between its vote and the commit

**Found by:** not recorded; the documents already admitted it.

**Open, and no fix is possible.** The requirements say that the source keeps a connection if its target fails before the commit. One that dies just after its vote takes it along.

## The proof

Call the *commit* the event after which the target may serve without asking anybody again. Every protocol has one. Messages take time and can be lost, and a host can lose power at any moment.

- **If it happens anywhere but on the target** (on the source, in the store, on a front), take the last thing that the target sends before it. In run A the target dies just after sending that.
  The commit happens all the same, since nobody can yet know. In run B the target lives, hears of the commit, lets its application read a byte and answer, and then dies, and all else that it sent is lost.
- **If it happens on the target,** run A has it die just before, and run B just after that same byte, again with all else lost.

In both cases the source, the store and the fronts receive exactly the same in A and B, for ever. So they do the same. In A the promise wants the source to resume from its snapshot.
In B that gives the byte to a second application, and may use a TLS nonce twice. So one of two promises must break, and we keep *exactly once*.

## What was considered

| idea | why it fails |
|---|---|
| take them back once the target is declared dead | that is run B. We counted in 20,000 schedules: of 322 connections whose target died before its Ack, 29 were this bug and 98 more were untouched, but 195 had been served there |
| only if no front ever steered to the target | it serves before any does: the source forwards, and the snapshot has unread bytes |
| only if the client's next segment matches the snapshot | the application may have acted on those bytes, and its answer may be lost or still on its way |
| one more round, or the target tells the store before it activates | the test would pass, but only because the commit has moved to that later message. The same connections are lost at the same moments, after a longer freeze |
| the target notes its activation on disk | only a target that boots again with that disk can say so, clients wait frozen until then, and a disk that goes back to a snapshot corrupts them. Every freeze would include a sync |

A client is frozen from before the vote until after the commit. So it cannot tell this from a target that dies just after the commit, which the promise allows.

## The window was too wide

A source whose agent was paused found the vote ahead of its next tick, and committed however old that was. It now aborts if the vote is counted more than a second past its deadline.
What is left is the vote's journey and the source's next step. **Cost:** such a handoff is tried again.

**Tests.** `TestASourceThatWasPausedDoesNotCommitOnAnOldVote`; and `TestASourceKeepsWhatItsTargetDiedWithBeforeTheCommit`, which is expected to fail. The connections are reset, never corrupted.

**Review.** The proof holds. It needs only that a read can have effects that nobody else sees, and that a dead host may never return.
To look for a livelock we stopped a draining agent for 1.3 s at a time, with 30 ms in between. 34 votes were too old, and the drain of 1,000 connections still ended, in 63 s. A round that only aborts doubles the next one's deadlines.
