# L30: the backend was never told of a client that left in a long outage

**Found by:** a tester of the proxy and the log.

**How it showed.** Ten clients closed their WebSockets while the backend was away for longer than `--backend-outage`. It was told of none, so it took them to be connected for good. Nothing was logged or counted.

**Cause.** [L5](L5-last-messages.md) made messages outlast an outage, but left a limit on the `CLOSE` or `DISCONNECT` that follows them. A proxy that was stopping tried only once.
The `DISCONNECT` of a WebSocket that had failed to open had the limit too.

**Fix.** All three limits are gone (`proxy/internal/hold/ending.go`). An end waits as a message does, and moves with its connection.

**Tests.** `farewell_test.go` has one for each, and they fail without the fix. The tester's script is told of 10 ends of 10.
Each test's backend now has an address of its own, or it could be given the port of an earlier one, and hear of that one's clients.

**What lost.** Keeping the limit, and counting what it drops. The backend would still be wrong, and the guide promises that it is told.

**Cost.** While the backend is away, each client that has left keeps its descriptor, and no new ones come. One that was reset fails a drain, even if it had sent nothing.
A proxy that has had to close its clients does not exit until the backend is back, a second signal comes, or its unit kills it after 90 s. So stop the proxies before the backend. [L30b](L30b-a-proxy-that-never-exits.md) has since bounded that wait.
A WebSocket that failed to open has no connection to move, so an exit still waits only 5 s for its `DISCONNECT`.

**The tester of that limit** stopped a proxy whose healthy backend took 80 ends a second, and 1,131 of 3,500 were given up. Each end that is taken now renews the 30 s (`TestAProxyThatStopsWaitsWhileTheBackendKeepsTakingEnds`).

**L30d (open), which the fix caused.** Its testers drained a gateway whose reset clients had used a route that answers 503 for good. The drain failed after 35 s, where it used to give their ends up and pass.
The fix stays, since a drain that fails and names its client is better than a backend that is wrong for good. Sending such an end to another proxy without its socket would cure both, and was not tried. `TestAResetClientOfARouteThatStaysAwayHoldsNoDrain` is expected to fail.

L30d has since been fixed that way: see [cause 1](cause-1-connections-that-have-ended.md).
