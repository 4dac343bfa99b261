# W71: an `OPEN` that waited for its turn was given older messages

**Found by:** a tester of the proxy and the log.

**How it showed.** With `--backend-calls 1` and a slow request ahead of it, a new WebSocket was given ten messages from up to 2.6 s before its request. A snapshot in the answer would already have had them.

**Cause.** The proxy noted the log's head, and then waited for a turn at the backend. Later requests do those in the other order.

**Fix.** So does `OPEN` (`proxy/internal/hold/open.go`). A request that is passed through waits for no turn.

**Test.** `TestAnOpenThatWaitsForItsTurnIsGivenNothingOlderThanItsRequest` fails without the fix. The tester's script gets no older message.

**Cost.** An `OPEN` keeps its turn for a shared round trip to the log, at most 100 ms, as other requests do.
