# L39: a parked `Read` said "no input yet" of a full socket

**Found by:** the tester of clients.

**How it showed.** A backend that took 1 s over a request closed 200 WebSockets, each with a few hundred KB that TCP had acknowledged. A drain began 6 s later, and exited 0.
9,385 messages of 42 clients never reached the backend. With no drain none was lost. That breaks P1, P35 and P88.

**Cause.** Five seconds after its close frame, the proxy hangs up as soon as a read returns `ErrWouldBlock`. The library returned that with no system call until its poller had reported input.
A connection that has just moved in is woken at once, ahead of the poller. The same could follow an aborted handoff, or a pause after which an alarm beat the poller.

**Fix.** A parked `Read` asks the kernel, with one `ppoll`, before it returns `ErrWouldBlock`. Setting the flag in `Park` would have mended the move alone.
The proxy now looks at the clock before it reads, since a pause between the two would make a true answer stale.
The portable listener had the same fault whenever a handler outran the goroutine that reads ahead. On Unix its `Read` now asks the kernel too.
On Windows it still does not, as `Park` says. The proxy does not build there.

Nothing else closes on `ErrWouldBlock`. The TLS and WebSocket layers pass it up, `relayhttp` does not park, and the proxy's streams and the examples stay parked.

**Tests.** `TestAParkedReadFindsInputBeforeThePollerDoes` hides a connection from the poller as it stays, moves or comes back. `TestAParkedReadGetsAllThatWasAcknowledged` covers the portable listener,
and `TestMovesAfterTheClientsTimeIsUpLoseNothing` the proxy. All fail without the fix. No test can put a pause between the proxy's read and its look at the clock.
The first case now loses nothing, nor does its twin in which the backend is away for 37 s.

**Cost.** One more system call each time that a handler reads to the end of its input: 0.55 µs on a busy host, against about 45 µs for a delivery. An idle connection costs nothing more.
