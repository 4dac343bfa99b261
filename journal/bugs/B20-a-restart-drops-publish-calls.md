# B20: restarting one of two proxies dropped a few publish calls

**How it showed.** Eight publishers made a new connection for each call, while two proxies that share the port were restarted in turn. 13 of 50,630 calls got no answer, and none of those was stored.

**Cause.** The stop was `http.Server.Shutdown`. A connection that has been accepted reads its request, sees that the server is shutting down, and closes with no answer. `Shutdown` also closes a kept connection the moment that it is idle, when a busy publisher's next request is already on its way.

**Fix** (`proxy/internal/api/stop.go`). The stop closes the port, waits for the accept loop, and then marks each answer as its connection's last. It closes only a connection that has been silent: for a second since its last answer, or for 5 s if it is new.

**What lost.** `SetKeepAlivesEnabled(false)`, which closes idle connections at once too.

**Test.** `TestAStopAnswersEveryCallThatReachesIt` has a connection in each state. It replaces the test that had only a call in progress.

**Limits.** A request can still cross the close of a connection that was idle for over a second, as with any HTTP server. Connections that wait in the closed port's queue go to the other proxy only if `net.ipv4.tcp_migrate_req` is 1, as it is on a gateway.
