# G30: a half-closed WebSocket got 1000 without its replies

**Found by:** a tester of the proxy, as a lead from a run under load.

**Cause.** While the backend is away, a FIN is taken to mean that the client has gone. Its messages are kept, and their answers dropped.

**Fix.** Such a client gets 1011, so one that is still reading can tell.

**Test.** `TestAHalfClosedClientThatMissesItsRepliesGetsNoCleanClose`.
