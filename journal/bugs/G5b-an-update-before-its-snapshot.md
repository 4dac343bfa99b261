# G5b: an update came before the older snapshot of a channel that the client had

**Found by:** a tester of [G5](G5-a-snapshot-out-of-place.md)'s fix.

**How it showed.** A client joined its channel again. It got `update v2`, and then `snapshot v1`.

**Cause.** Channels flowed during a request, and only the answer says what that was for.

**Fix** (`rejoin.go`). They are held from when the events leave, since whatever was published earlier is in the snapshot. So a backend that is paused or restarting holds nothing.
The hold ends at 1 MiB or 20 s, so it cannot close a fast reader, as the last release's did. If an update of that very channel has then gone first, the client gets 1011 and not the snapshot.

**Found on the way.** An `unsubscribe` from another channel brought this one's updates forward too. And a client whose socket filled once during a call was sent nothing more until the answer, so it could be closed as slow.

**Tests.** `TestNoUpdatePrecedesTheSnapshotOfAChannelThatTheClientHad`, `TestASnapshotThatWasOvertakenIsNotSent`, `TestAClientCatchesUpWhileTheBackendHasItsRequest`.

**What lost.** Sending the update again after the snapshot, which delivers it twice. Holding for only 2 s until the proxy had seen such an answer: on a starved host, the audit's restarts of the backend and the log then closed 22 clients that had only repeated a `SUB`.

**Cost.** A client's updates wait for its own request, up to those limits. Past them, a client that joins a busy channel again is closed.

**Review.** A plain reply then overtook what its own handler had published. What was held now goes first, unless the answer rejoins a channel or is over 4 MiB (`TestAReplyFollowsWhatWasHeldForIt`).
