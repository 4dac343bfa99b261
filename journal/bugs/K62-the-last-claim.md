# K62: an unheard source dropped a bucket's last claim

**Found by:** the simulation, in one of a million fresh schedules: seed 790273659. CI's seeds do not meet it, and it has not been shown on a real fleet.

**How it showed.** Long after every fault had healed, one bucket had no claim in the store. Its new clients would have waited for ever, since a planner deals a bucket with no claim only after the store is lost.

**Cause.** It takes four things together.

1. A source commits a bucket, and the target dies before it stores its claim. The source's old claim is now the only one.
2. The source is marked unheard, and has not yet read that mark. So it still asks a planner, which the rule in `mayAsk` was meant to prevent.
3. The planner has waited out that mark. It counts the source as failed, so the bucket is not owed to it, and its answer names the target as dead with nothing left to inherit.
4. Nobody else inherits the bucket before the source's next write. In the seed, every other gateway was drained or unheard.

The source then ended its commit, and withdrew its claim once it reached the store again.

**The model is not to blame.** The real planner answers a gateway whatever its record says (`daemon/planner`). In a fleet of over 16 gateways the question goes to another host, which may reach the store when the asker cannot.
A smaller fleet asks its own planner, so there a census must succeed while the agent's checks go unanswered. The new test uses the real `Member`, `Planner` and `Node` with no simulation, and ended with no claim anywhere.

**Fix.** A source does not end a commit to a dead target while its own old claim is still the highest in the store. It goes on asking. Either a successor takes the bucket, or the source is heard again and inherits it.
A source that is heard is owed the bucket, and so was never told of the death at that point. Nothing changes for it.

We could instead have had the planner name no deaths to an unheard gateway. That mends this one way to the loss, where the rule at the source says what must always hold. We did not build it.

**Tests.** `TestAnUnheardSourceKeepsTheLastClaimOnItsDeadTargetsBucket` fails without the fix. The seed is in `TestSeedsThatHaveFailed`, and the condition is among the mutations.
Of the first 10,000 schedules, the fix changes the counts of one, 8959. There a stopped agent woke to an old answer from when it was unheard. The old code ended its commit too, and was saved by a later share.
The first draft of the test failed with and without the fix, because its gateway had no reason to ask.

## The other failure of that million

Seed 790512155 breaks "only a death costs a connection", with or without this fix. We only read its trace.
A client reused a port whose last connection had left a TIME_WAIT on one gateway. Its handshake moved to another, which was cut off and could not finish it. The first gateway then inherited the bucket.
It found that handshake over 10 s old on a tuple that it had too, so `winner` decided for the owner and the handshake was ended. Nothing of the client's had been acknowledged. It was reset 44 s later.

[The promises](../../docs/reference/promises.md) list that limit: a handshake on a tuple that a successor and an earlier owner both have is given up after 10 s. The judge allows for it only when a kernel's socket is destroyed, and a handshake that has moved has none.
Yet `failover_contest.go` says that a TIME_WAIT never ends a handshake, and here the owner's did. So either the judge should allow it, or the holder should win against a TIME_WAIT. The second is kinder to the client. [The second was built.](K19i-a-time-wait-ended-an-answered-handshake.md)
