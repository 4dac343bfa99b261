# A stream could be admitted before the vote

This is a design for [V36](../bugs/V36-a-drain-cut-http-clients.md). None of it is built or measured, and V36 is open.

**The problem.** An event stream meets the target's middleware only after the commit, when the source's handler has already been stopped. If its token has expired, no host can serve it.
So the source must keep its handler's context until the verdict, and the target must be asked before it votes.

**The design.** `Resumable` lies between the middleware and the handler, so both sides can wait there.

1. On the source, a move stops the handler as now, but `Resumable` does not return. It keeps the request, whose context has all that the middleware put there, and hands the connection off.
2. On the target, `relayhttp`'s `CheckState` sends the saved request through the server's handler, with a writer that has no connection. If that reaches `Resumable`, it waits there, and the check passes. If it returns or panics first, the check fails with the status that it wrote.
3. After a commit, the target gives the connection to the request that waits, and the source's `Resumable` returns.
4. After a refusal or an abort, the target's `Resumable` returns without calling the handler. The source's calls the handler again, with a new context derived from the one that it kept. No middleware runs, so the stream stays, and the drain fails and says why.

No handler runs before the commit. One that took a message from a queue before an abort would leave a silent hole in a live stream.

**What it needs that is missing.**

- `CheckState` gets only the state. It needs the connection's addresses and TLS state, and a way to leave a value for the `Accept` that follows, through every layer and an application's wrapper.
- Neither side hears the verdict that a connection has gone. Both need that, to release a request that waits.
- The target's request does not come from `net/http`, so `relayhttp` must supply what that does: `BaseContext`, `ConnContext`, timeouts, and counting for `Shutdown`.

**Risks.**

- Middleware sees both requests at once. A limit of one stream for each user then refuses every move, where today it may pass. That changes a use that works.
- A token that is good once is spent by a move that aborts, and later moves of that stream are refused.
- The middleware's time, which may include a call to another service, joins the time for which the client is frozen.
- A source of 0.2.0 has not kept its request, so its streams still meet the middleware again after an abort.

**What it would gain.** The stream survives, but it cannot move, so the drain fails until it ends or is evicted. Middleware that asks `Resumed` stays the only way to move it.
`TestAStreamOutlivesItsToken` would be the first test, and then an abort at each of the four steps.
