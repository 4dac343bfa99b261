# L41: Tidewater dropped its last replies to a WebSocket client that half-closed

**Found by:** the tester of clients, with no fault and no move.

**How it showed.** A client sent 3,000 `PING`s, ended its half with `close_notify` and no close frame, and read a second later. It got 2,126 `PONG`s, and then a normal close.

**Cause.** `relayws` reports that end as `io.ErrUnexpectedEOF`. Tidewater took only `io.EOF` for a half-close, so it closed with replies and messages still waiting for room.

**Fix.** Tidewater's WebSocket connection reports it as `io.EOF`. The client is then treated like one on any other port.

**What failed.** That alone let a subscriber that half-closed and then reset wait for a backbone that was away. A reset socket cannot move, so it could have failed a drain,
as in [L35](L35-requests-of-a-client-that-has-gone.md). `Read` never reports such a reset, so `finish` now asks the socket, on every port. A move interrupts the wait, and the next look ends the connection.

**Tests.** `TestAHalfClosedWebSocketGetsWhatItIsOwed` fails without the fix, and `TestAClientThatHalfClosesAndResetsDoesNotWaitForTheBackbone` with only its first half.
The tester's case now gets every `PONG`, six times of six.

**Cost.** A WebSocket subscriber that leaves with no close frame costs a round trip to the backbone. One that half-closes and never reads is kept, and moves, as on the other ports. It used to be closed.
