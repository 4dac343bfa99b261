# L15: a request that met Shutdown was dropped

**Found by:** a reviewer of the fix for L7b and L8b.

**How it showed.** Of 960 requests sent around an aborted move and a `Shutdown`, 12 were read and never served. A stream that moved in just then was closed.

**Cause.** After `Shutdown`, `net/http` closes a connection when it has read a request, or is idle, whatever has arrived. A plain server does the same, but a move makes it likelier:
requests pile up while the connection is frozen, and the stream would have been safe where it was.

**Fix.** If `net/http` closes a connection after `Shutdown`, and no handler has seen its next request, `relayhttp` puts that request back and hands the connection off (`shutdown.go`).
Another worker serves it, and the agent [keeps it](L8c-the-agent-keeps-copies.md) if the process exits first. An idle connection with no input is closed as before, and so is any on a host with no agent.

**Tests.** `relayhttp/shutdown_test.go`: a request that was read, pipelined or half sent, a stream, and 32 clients at once. Each fails without the fix.

**On the way.** The last of those failed twice in 30 runs. `Shutdown` can find a connection idle before `ConnState` has said so, and `Close` now waits for that.

**Cost.** With no other worker such a client waits for one (L7c), after `Server.Close` too. During `Shutdown`, a connection whose last response failed is closed half a second later.
If a `ConnState` hook closes a connection whose request has been read, that takes 100 ms.

A request that arrives after the close meets a FIN, as on any server, and one that was pipelined behind `Connection: close` is dropped. HTTP has the client send both again.

**Review.** The wait for `ConnState` made every `Shutdown` with a request under way half a second longer, even with no agent, and an HTTP/1.0 client waited as long for the end of its response.
It is now skipped with no agent, and behind a response that ends its connection (`TestShutdownDoesNotDelayTheEndOfALastResponse`).
A request that came to the host's own address, as a health check does, can go to no other worker. It used to wait until the process exited ([L8c](L8c-the-agent-keeps-copies.md)). Its own worker now answers it (`TestAHealthCheckThatMeetsShutdownIsAnswered`): see [cause 6](cause-6-close-waits-for-a-home.md).

**On Go 1.24** `net/http` still serves a request that it has read, and says `Connection: close`. So a request that was pipelined behind that one was dropped, and the test had been loosened to allow it.
`relayhttp` now passes the connection on at the point where later versions close it, and the test is as it was on every version. It fails on 1.24 without that.

**The health check** no longer waits. The agent tells a worker that asks which addresses are VIPs, and `relayhttp` leaves any other connection to `net/http`. Its test has lost its mark.
That costs a field in `Hello`, and one message on each link. Under an agent of 0.1.0 it waits as before.

**Review.** On Go 1.24 the test fails without its fix. net/http there still calls the handler after the connection has been passed on, and `claim` refuses that, so no request is served twice.
Workers of three builds, with and without `Vips` and back to 0.1.0, ran under agents of the same three. HTTP clients on IPv4 and IPv6 outlasted each `Retire`, drain and restart of an agent.
A client that met `Shutdown` was answered by the next worker. A health check was closed, and under an older agent it waited.
