# L12: a message was sent to a backend that had not asked for it

**Found by:** the review of 10ca791.

**How it showed.** A backend that held a request for 7 s and then dropped it unread cost the client its message, and its connection.

**Cause.** After a third of the timeout with no `100 Continue`, net/http sent the body anyway. From then on the backend might have acted, so it could not be sent again.

**Fix.** Once a backend has said to continue, a message waits for that until the timeout, and is then withdrawn and tried again. So is one that is answered unread with
502, 503 or 504. The timeout starts again at `100 Continue`.

**Test.** `TestAMessageIsNeverSentToABackendThatHasNotAskedForIt`.

**Cost.** A request may take two timeouts. If the backend is replaced by one that ignores `Expect`, messages wait for one timeout, and then until it has answered an `OPEN`.

**The first question.** A proxy learnt whether its backend ever says to continue by sending its first messages after 200 ms, and did so again after a hang. Those could still be lost.
It now asks with `OPEN`, whose loss only refuses a client that has said nothing. A client that moves in brings what its last proxy knew. If that was of 0.1.0, the question
is a `PONG` event, and the message waits for the answer. A proxy that is told that the backend ignores `Expect` still asks once itself, or no rolling restart would end that belief.
Tests: `TestAProxysFirstMessageIsSentAgainIfItIsDroppedUnread`, `TestAMessageIsNotSentUnaskedToABackendThatHasHung`, `TestAProxyThatKnowsNothingAsksWithAHeartbeat`.
`TestABackendThatDoesNotContinueIsAskedOnce` now expects its one question with `OPEN`, and also checks a move. It costs a backend that ignores `Expect` 200 ms on each proxy's first `OPEN`s.

**A backend that ignores `Expect` (X26).** No fix is possible. One that is stopped with the request in its accept queue, and one that reads it, acts and dies with `SO_LINGER` at zero,
both acknowledge every byte and then reset. To send again would repeat a message in the second case, and GRIP gives the backend no number by which to tell. So the client is closed with 1011, and knows.
We tried to tell them apart on real sockets. The error, the bytes acknowledged, the count of segments and the window in `TCP_INFO` were the same for a request that was queued, one that was accepted and unread, and one that was read.
To send again after every reset would be right for most backends, since one that has read everything usually ends with a FIN. For the rest it would repeat a message silently, which is worse than the close.

**Review.** A message that had been withdrawn from a stuck backend, and then moved, was sent unasked by its new proxy and lost: the move no longer said that the backend
continues. It does now (`TestAMessageThatHasWaitedInVainIsNotSentUnaskedAfterAMove`). A 103, a 504 and half a status line cost nothing.

**Second review.** Asking with `OPEN` let any client end the asking. It had only to be a proxy's first, at a path where the backend answers 200 with a page and reads no body. Messages were then sent unasked until that proxy was restarted.
Only an answer that opens a WebSocket counts now (`TestAPageDoesNotTeachAProxyThatTheBackendNeverContinues`).
