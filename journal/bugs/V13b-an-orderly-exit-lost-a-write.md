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

## Parked connections

The first fix left out a parked connection's own backlog, since its `Write` never waits and so has no patience to go by. A process that wrote 7 MiB, closed the connection and its listener, and exited reset its client.

**The same rule now covers it,** with the patience that a closed connection already had: `Linger`, or 15 minutes without progress. Two things differ.

- A parked connection can be written to for ever, and a client that always lags would never let its backlog reach zero. So the listener waits only for what was owed when it last looked: at its `Close`, and at the connection's.
- A server may close its listener first, and say goodbye afterwards. No later call is left to wait in but the connection's `Close`, and for a while that waited, once the listener had let the application go.
  **That was taken out again** ([the patch](../patches/V13b-a-close-that-waits.patch)). 0.2.0 promises that it returns at once, and a hub relies on it: one stalled client would keep all the others waiting for 15 minutes. A program that returned at once on 0.2.0 was still in `Close` after 10 s. Such a server can call the listener's `Close` a second time.

`TestAnOrderlyExitLosesNoParkedBacklog` has the three orders, as processes. The price is that a client which has stopped reading can delay such an exit by 15 minutes, as a blocked `Write` does on `net.Listen`.

## What remains, and why

**This is not fixed:** a crash, and an exit that has told the library nothing. That is an exit with the listener open, or one that writes after the listener's `Close` and does not call that again. Under `relayhttp` it includes what is written after `Shutdown` has returned.

Go runs no code at `os.Exit` or at the end of `main`, so such an exit is a crash to the library. The bytes would have to be outside the process before `Write` returns. These are the places.

| place | verdict |
|---|---|
| The socket's own queue | A worker has no privilege, and `wmem_max` is 208 KiB on Debian, far below the 8 MiB that `Write` accepts. It would also end `Backlog`'s use as back-pressure. |
| Nowhere: `Write` waits | That is `net.Listen`. A parked `Write` is promised not to wait, and a move would stall behind a client that does not read. |
| Shared memory, with the socket, held by the agent | It would work, for crashes too, and was not built. The agent would hold two descriptors for each lagging client, of the 20,000 that it has, and each backlog would begin with a message to it. It does nothing while the agent is stopped. |

**A loss never looks like a clean end.** Before a `Write` that leaves a backlog returns, `keep` sets `SO_LINGER` to zero, and it is put back only when the kernel has the last byte. The option travels with the socket. So the kernel resets the client however the process ends.
The one backlog without it is a layer's last words, after which all the application's bytes are in the kernel. Both tests in `known_crash_test.go` demand `ECONNRESET`.
