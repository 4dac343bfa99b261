# Z2: a revoked write landed when a cut healed

**Found by** a model that sent a revoked operator's writes to a member that was cut off. 5 of 10 were stored as the cut healed.

**Cause.** The door judged a call once, by its member's own copy, and raft held the write until it had a leader. The same lag let a front revive a gateway whose death that member had missed,
or write anything just after a restoration had ended. A read that waited for the member was answered with the new contents.

**Fix.** [A write carries what it was judged by](../decisions/a-write-carries-its-verdict.md). A read is judged again before it is answered. Any other call that can change the store first waits for the member to catch up.

**Tests.** `TestEveryCallUnderEveryRole`, `TestAWriteIsJudgedByWhatTheStoreHasWhenItLands`.

**Cost.** See the decision.
