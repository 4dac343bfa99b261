# W75: the proxy cut an answer short, and over HTTP/1.0 it looked whole

**Found by:** the tester of clients, with no fault and no move.

**How it showed.** A client sent `GET /page HTTP/1.0` and closed its own half, as `nc -N` does. It got 200, 3,965 or 10,000 bytes of 200,000, and a clean FIN.
Over HTTP/1.1 it was cut too, but could tell.

**Causes.** net/http ends a request's context at the client's FIN, and the proxy then cancelled the backend's response. That was meant for a client that has gone (L5).
And every abort closed with a FIN, which is how an HTTP/1.0 response with no length ends. So a backend that died, and a stream that was cut, looked whole too.

**Fix** (`proxy/internal/hold/cut.go`).

- After a FIN the response goes on until the socket has been reset, which the proxy looks for every 250 ms. A client that has gone answers the next part with a reset.
  No part is buffered for over a second, or a slow response with a length might not have shown that for hours.
- If the client acknowledges no new byte for 15 s after its FIN, the proxy resets the connection and ends the backend's request.
- While a response or stream that only a FIN would end is incomplete, its socket has `SO_LINGER` at zero. So a proxy that is killed resets it too.
  The proxy closes it beneath TLS, since `close_notify` would also say that it is whole. A stream's option is cleared for a move, because an older proxy would not clear it at a clean end.

**Tests.** `TestAClientThatHasHalfClosedGetsItsWholeResponse`, `TestAnHTTP10ResponseEndsCleanlyOnlyIfItIsWhole` and `TestAnHTTP10StreamEndsCleanlyOnlyIfTheBackendClosesIt` fail without the fix.
`TestAClientThatHasGoneFreesTheBackend` guards what the cancelling was for. The tester's case now gets all 200,000 bytes, five times of five. No test kills a proxy for this.

**What failed.** The first fix waited only for the reset. The fix's tester found that a client that had simply closed then failed a drain, with no fault:
a silent backend sent nothing that would draw a reset, and its minute is over the drain's 35 s. If the client's host answered nothing after its FIN,
heartbeats kept 24 of 24 requests for over 250 s. The 15 s limit bounds both. `TestAClientThatTakesNothingAfterItsFINIsCut` fails without it,
and `TestAClientThatTakesBytesAfterItsFINIsNotCut` guards the first fix. `TestAClientThatHasGoneFreesTheBackend` lengthens the limit, so that it still needs the reset.

**What was not done.** To wait for a failed write alone would have let a client that had reset hold a silent backend for a minute, and a slow one for longer.

**Cost.** A client that closes with a FIN is noticed at the backend's next part, or after 15 s, and not at once. A drain waits for that.
A client that has only half-closed is cut, and can tell, if the backend pauses for 15 s in mid-response, or if it reads so slowly that its TCP takes nothing for that long.
A reset drops what the socket had yet to send of the cut response. The repair's tester showed that it also drops an earlier, pipelined answer which that client had left unread, and which used to arrive.
We kept the reset: a plain close would leave a socket with bytes to deliver, which can fail a drain (K20).
Each passed-through response with a length has one more timer, which was not measured. A GRIP stream still ends at its client's FIN, and that now shows.
