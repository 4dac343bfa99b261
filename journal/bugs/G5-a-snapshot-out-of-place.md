# G5: a snapshot was out of order with its channel

**Found by:** two testers of the proxy.

**How it showed.** A client that was behind subscribed again, and older updates followed its snapshot. Another joined, left and joined in one call, and an update came before the second snapshot, which was older.

**Cause.** A `subscribe` to a channel that the client had did nothing. And an `unsubscribe` first delivers its channel up to the answer.

**Fix.** The first kind of answer waits for all that was published before its request. An `unsubscribe` that the same answer undoes is left out.

**Tests.** `TestNoOlderUpdateFollowsTheSnapshotOfAClientThatSubscribesAgain`, `TestNoUpdatePrecedesTheSnapshotOfAChannelThatOneAnswerJoinsTwice`.

**Cost.** That client's next messages wait until it has caught up. If the log is silent at the request, the place is the last that the proxy knew of.

A newer update could still come before the snapshot. That was [G5b](G5b-an-update-before-its-snapshot.md).
