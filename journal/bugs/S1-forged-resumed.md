# S1: a client could forge `Resumed`

**Found by:** the review of 10ca791.

**How it showed.** A client ended a chunked request's trailer with `\n\n`, and asked for a public stream behind it. After a move, its next request
counted as resumed, and read a private stream with no login. The same trailer got one request another's answer, or made `Upgrade` panic and leak its socket.

**Cause.** net/http looks for CRLF CRLF behind a trailer, and so read the next head during the first request. That request's end then released the
second's Stay and forgot its head. The stream moved with an empty head, and `Resumed` was a property of the connection.

**Fix.** In three layers.

- net/http gets no byte of a request until it has finished the last. Where the end of one is in doubt, there is no next.
- Each request that reaches a handler must match the head that net/http was just given, or the connection is closed.
- `Resumed` belongs to one request (`exchange`), and a saved head must be one whole GET.

**Tests.** `TestNothingIsServedBehindATrailerThatNetHTTPWouldReadPast`, `TestOnlyOneWholeRequestCanBeResumed`, `TestResumedIsTrueOfOneRequestAlone`, and
`TestAWebSocketMovesThoughItsHandlerWasMarkedResumable` for another way to the same panic. `FuzzFramingAgreesWithNetHTTP` compares what is served through
moves with what a plain server does, and skips no input: `go test -fuzz Framing ./relayhttp`.

**On the way.** The first fix checked only how a trailer ends. The fuzzer's seeds showed that net/http stops at a line that is no field, keeps the
connection if the handler is full duplex, and takes the rest of the trailer for a request. So the trailer is now parsed too.

**Cost.** A context and a comparison of headers for each request; not measured. A request with such a trailer fails, and is its connection's last.

**Review.** Read afresh for another way to `Resumed`, and fuzzed for 142,000 more inputs. Nothing was found.
