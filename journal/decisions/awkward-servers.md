# Servers that a drain treated badly

An outside audit ran ordinary servers on the library. `net/http` with only its listener changed lost every connection to a
drain that reported success. A server that wrapped each request in `Stay`, as the guide advises, was never drained, and nor was
one whose `CheckState` took 70 ms. Any local user could hold up a drain by binding a name. Our own servers did none of these things.

## Opting in

| option | why not |
|---|---|
| a field in `ListenConfig` | every correct server written so far would stop moving |
| infer it for each connection, from a call of `Resumed`, `State` or `Moving` | the README's echo calls none of them before `ErrMoving`; and a target has no connection to infer from |
| **the listener's first call**: `AcceptConn`, `Serve` or `CheckState` opts in, and `Accept` does not | chosen |

Code that knows nothing of Relay can only call `Accept`, so the type system already tells the two apart. The price is a server
that calls `Accept`, asserts `relay.Conn`, and sets no `CheckState`. It stops moving, loses nothing, and is named by the drain.
The layers had to stop opting in on their caller's behalf.

Such a worker is no target either, which the audit had not tried: it would take the middle of a conversation for a new client.

A drain still moves everything else, and fails once 3 s pass in which none of those connections ends. Refusing to begin would have
been simpler, but a server with short connections always has a few, and could then never be drained.

## Closing instead of handing off

`Close` after `Read` has returned `ErrMoving` is reported at once. A handler that only watches `Moving` may have finished just
then by chance, so that takes three in a row. The agent then asks that worker for nothing, and lets no bucket go, until an
operator's next command. Stopping only the drain was not enough: stragglers follow by themselves, and so would be lost after it.

What is lost is the handoffs already under way: 33 of 2,000 connections in the test's first run, where all were lost before.
Trying one connection first would bring that to one. It was not built, since it would slow the first handoff of every worker, and catch
only a server that always closes.

## Stay

Remembering the request is not enough. The application hands off at the release, but no `Yield` is pending then, so the connection
comes back out of `Accept` and stays again. The worker now keeps it for up to 100 ms and sends `Available`, and the agent asks at once.
Twenty connections that were each staying for all but microseconds of every 300 ms were drained in 0.27 s.

## Slow checks

The obvious fix is to double the target's deadline with the source's patience. It has two faults. Patience rises only after a round in
which nothing commits, and with other services on the gateway something always does. And it cannot tell a slow worker from a stopped one,
whose clients would be frozen for ever longer, for nothing.

So a worker earns time by answering late: it answers an `Adopt` even when the handoff has gone on without it. The target remembers
that for a minute, and grants it to second attempts only, so that other services' connections do not wait with it. With a check of 70 ms,
twenty connections were drained in 1.4 s; the test also passes with 500 ms.

## Beacons

`/proc/net/unix` does not say whose a socket is, and a name with a newline in it can forge a line there. `sock_diag` does say. A beacon now
counts only if it is root's or the port's owner's, and it keeps the port its owner's. Moving beacons into the agent's directory was the
alternative, but that directory is open to all by default, so it would have fixed nothing.
