# G14: a client that was waiting for the backend got no keep-alives, and no pongs (G15)

**Found by:** a tester of the proxy.

**How it showed.** A client that outpaced its backend got no keep-alive. With the backend away and 64 KiB waiting, its pings went unanswered.

**Cause.** Both needed the connection's handler, which was in a call, or had read all that one call carries.

**Fix.** A timer sends the keep-alives. While the backend is away, or a call takes over a second, the proxy reads up to 1 MiB ahead. Calls still carry about 64 KiB.

**Tests.** `TestAKeepAliveIsSentWhileTheBackendIsAwaited`, `TestAPingIsAnsweredThoughMessagesAreWaitingBeforeIt`.

**What failed.** At first that read also acted on a FIN, which dropped the call's answer. The fix's tester found it (`TestAFINDuringASlowCallCostsNoAnswer`).

**Cost.** Up to 1 MiB for each such client, which moves with it.

**What is left of G15: no fix is possible.** TCP has one queue, so a ping is reached only by keeping all that is before it, and none of that may be dropped. Any bound leaves a ping behind it, and with none, one client fills the proxy.
A pong cannot be sent early, since it must repeat its ping's bytes. `TestAPingIsAnsweredHoweverMuchIsWaitingBeforeIt` is expected to fail.
