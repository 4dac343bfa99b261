# L5: a departed client's last messages were only in the proxy's memory

**Found by:** the review of 10ca791.

**How it showed.** While the backend restarted, a client sent a message and closed cleanly. A drain exited 0, the host was powered off, and the backend never heard it.

**Cause.** The proxy closed the socket first, and retried in the background, where no drain could see it. Its relatives: whatever was still in the socket was dropped
after a failed write, a published close, a 1008 or a 1011; waiting messages were dropped after `--backend-outage`; SIGTERM waited 5 s; and a plain request
was cancelled if its client had left.

**Fix.** A WebSocket's input and output end apart (`proxy/internal/hold/ending.go`). The connection is kept, and moves, until the backend has all the input and the
farewell. A reset one stays, so a drain waits. The proxy's own close is a handshake. A proxy that must exit with clients closes them, and waits for the backend.

**Tests.** `TestTheLastMessagesOfAClientThatHasLeftMoveWithIt`, `TestEveryAcknowledgedMessageReachesTheBackend`, `TestAProxyThatStopsWaitsUntilTheBackendHasEveryMessage`
and `TestARequestIsPassedOnThoughItsClientHasLeft`.

**On the way.** At first later messages were passed on after a backend had crashed with one. The audit's `proxy-backend` found the gap that this made,
so that connection's input ends there, as it did (`TestNoMessageFollowsOneThatTheBackendMayHaveLost`).

**Cost.** While the backend is away, a reset client with messages fails a drain and holds up SIGTERM, and a client's close frame is not answered until they are delivered.
A client that was closed with 1011 may have its messages delivered later. One that the backend closes can be heard for 5 s more. An ending connection's state has version 2.

**Review.** When its log was replaced, a proxy waited for its last WebSocket while it took new ones. With clients that reconnect it never exited, and closed each with 1001.
It now refuses them with 503 (`TestAProxyStopsThoughItsClientsReconnect`).
