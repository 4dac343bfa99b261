# G18: a keep-alive that a stopping backend drops closes its client

**Found by:** a reading of Go's server.

**How it showed.** `Shutdown` closes a connection whose request it has read just then, and calls no handler. If that was a `Keep-Alive-Interval` request, the idle client gets 1011.

**Cause.** It has no body, so `100 Continue` cannot show that no handler ran. A handler that took the client's next messages and crashed sends the same FIN, and to carry on would then leave a gap.

**What failed.** [This patch](../patches/G18-a-chunked-keep-alive.patch) gives it an empty chunked body, which waits for `100 Continue`. The client then stayed.
But a Python backend that reads `Content-Length` failed on the first keep-alive, and its client was closed. That is every idle client of such a backend, to spare a few in a restart.

[A second patch](../patches/G18-a-closed-listener.patch) dials the backend after such a close, and carries on if it is refused, since `Shutdown` closes its listener first.
But a backend that dies in its handler does just the same. Its client was given the next message, after a gap: `TestABackendThatDiesInAKeepAliveClosesItsClient` failed.

**Why no fix is left.** For a request with no body, a drop followed by an exit and a crash in the handler put the same segments on the wire. A body must be chunked, as above, or hold an event that no client sent.
So the proxy must choose between a close that the client is told of, and a gap that it is not.

**Test.** `TestAKeepAliveThatAShutdownDropsClosesNobody` is expected to fail.
