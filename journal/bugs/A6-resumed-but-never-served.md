# A6: a client that nobody had served arrived as `Resumed`

**Found by:** a tester of the library.

**How it showed.** Twenty clients finished their TLS handshakes during a drain. A parked server that greets or logs in only those that are not `Resumed` greeted none. That breaks P135.

**Cause.** `ServeParked` looked for a move before it called `Ready`. A connection that a drain was already waiting for went from `open` straight to `Save`.

**Fix.** The first `Ready` always comes before any move, as `Handler` had promised.

**What lost.** Handing such a connection off as a new one. `open` may have written by then, and a WebSocket that an HTTP handler made has been served already.

**Test.** `TestAParkedClientIsGreetedThoughAMoveIsWaiting`.

**Cost.** The move waits for that one call.
