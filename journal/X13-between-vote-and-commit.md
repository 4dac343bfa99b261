# X13: a target dies between its vote and the commit

**Open, and no fix is possible.** The requirements say that the source keeps a connection if its target fails before the commit. Our documents said "before the vote".

**Why.** The commit is a write on the source, made on the target's last message. A target that dies just after sending that looks, until later, like one that lives.
One more message only makes that one the last. Nor can the source take the connections back once the target is proved dead: the target may have heard of the commit,
and acknowledged bytes or used a TLS nonce, and the old snapshot would then corrupt the stream. A commit on the target would close this window by definition, but lose
the same connections at the same moments.

**Test.** `TestASourceKeepsWhatItsTargetDiedWithBeforeTheCommit`, which is expected to fail. The connections are reset, never corrupted.
