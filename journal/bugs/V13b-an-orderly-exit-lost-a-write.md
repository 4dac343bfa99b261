# V13b: an orderly exit lost what a move had taken from a `Write`

**The problem.** A move lets a blocked `Write` return, and keeps the rest in the process. A server that then closed its listener, waited for its handlers and exited reset that client.
On `net.Listen` the handler would still have been in its `Write`. The target is hit too, even by a connection that was closed before it moved and that it never served.

**How we knew.** One server runs as a process on both kinds of listener, and sends 2 MiB in one `Write` (`orderly_test.go`). On `net.Listen` its client gets everything.
On Relay it was reset, after about 200 KB, in all 24 cases: an aborted move, a move, and a move once closed; over TCP, TLS, WebSocket and both; exiting after `Close`, or after `Accept` had failed.

**The rule.** The wait that a move took from a `Write` is paid back where a server learns that it may exit: in its listener's `Close`, and in the `Accept` that then fails.
It has that `Write`'s patience, counted from the client's last progress. It covers connections that are still being served, since most servers close the listener before they wait for their handlers.

| option | verdict |
|---|---|
| A conn's `Close` always waits | An earlier trial failed 5 of 61 related tests. A hub closes many clients from one goroutine, at any time, and we promise that this returns at once. |
| It waits only once the listener is closed | Not built. It misses a handler that finished earlier, and a closed connection that has moved in. So the listener must wait as well, and then that is enough. |
| The backlog goes into the kernel | Not built. A worker cannot pass `wmem_max`, and the agent never holds a socket whose move was withdrawn. The exit would also leave an orphan, which one byte from its client resets. |
| The listener waits | Chosen. Its `Close` was already documented to wait without a bound, and to say when the process may exit. No existing test had to change. |

**Hubs.** On `net.Listen` a server can end a blocked `Write` by closing the connection. Once a move has completed that `Write`, such a `Close` looks like a handler that has finished. Bytes come before time, so the listener waits, with two limits.
If a later `Write` with no deadline is blocked, it does the waiting itself, and closing it ends the wait, as always. And a `Write` with no deadline gets 15 minutes without progress, not for ever. The log names the client after `Linger`.

**A wrong first version.** It would have made `http.Server.Close` wait for a stalled client, since that waits for the inner `Accept` to fail. So would a deferred `Close` of the listener, after a `Shutdown` that had timed out.
`relayhttp` now takes the wait on itself, so `Shutdown`'s context and the server's `Close` end it. Without that, `TestShutdownWaitsForAHijackersWriteUntilItsContextOrClose` hangs. `Shutdown` now covers a hijacked connection's `Write` too.

**Cost.** A client that has stopped reading, and whose last `Write` a move completed, can delay an exit that 0.2.0 made at once.
Under `relayhttp`, a wrapper with an address of its own cannot be traced to its listener, so it lifts the wait from every closed listener of the process.

**What remains.** A crash loses any backlog, and so does an exit with the listener open, which the library cannot tell from one. A parked connection's own backlog needs `Retire`: its `Write` never waits, so it has no patience to go by.
A connection that has heard of a move, and writes only after `Close` has returned, is covered by `Accept` alone.
