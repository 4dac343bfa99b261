# L12: a message was sent to a backend that had not asked for it

**How it showed.** A backend that held a request for 7 s and then dropped it unread cost the client its message, and its connection.

**Cause.** After a third of the timeout with no `100 Continue`, net/http sent the body anyway. From then on the backend might have acted, so it could not be sent again.

**Fix.** Once a backend has said to continue, a message waits for that until the timeout, and is then withdrawn and tried again. So is one that is answered unread with
502, 503 or 504. The timeout starts again at `100 Continue`.

**Test.** `TestAMessageIsNeverSentToABackendThatHasNotAskedForIt`.

**Cost.** A request may take two timeouts. If the backend is replaced by one that ignores `Expect`, messages wait for one timeout, and then until it has answered an `OPEN`.

**Still open.** A proxy's very first messages are sent after 200 ms, since that is how it learns whether the backend ever says to continue. A client that moves in
now brings that knowledge, so this is left to a proxy that has only had new clients. `TestAProxysFirstMessageIsSentAgainIfItIsDroppedUnread` is expected to fail.
Asking with `OPEN`, which may be lost, would close it; but `TestABackendThatDoesNotContinueIsAskedOnce` wants the one question to come with a message.

**Review.** A message that had been withdrawn from a stuck backend, and then moved, was sent unasked by its new proxy and lost: the move no longer said that the backend
continues. It does now (`TestAMessageThatHasWaitedInVainIsNotSentUnaskedAfterAMove`). A 103, a 504 and half a status line cost nothing.
