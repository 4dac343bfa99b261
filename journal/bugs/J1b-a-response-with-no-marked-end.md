# J1b: a response with no length passes for whole though its backend died in it

**Found by:** the author of [J1's fix](J1-an-answer-with-no-marked-end.md), a model, by reading. **It is open.**

**How it shows.** Python's `http.server`, which by default gives no length, writes one byte of two and is killed. Through `relay-proxy` the client gets 200, that byte and a clean end, 10 times in 10. If that body begins a held stream, publications follow the gap.
`TestAResponseWithNoLengthDoesNotPassForWholeIfItsBackendFailsInIt` shows both, and is expected to fail.

**Cause.** In HTTP the connection's end is such a response's end. A process that dies sends the same FIN as one that has finished.

## Two attempts

Each was built into the real proxy, and each cell is ten requests.

[The first](../patches/J1b-a-knock-after-the-end.patch) connects to the backend after such an end, and believes it only if the backend still listens.

| the backend | today | with the knock |
|---|---|---|
| is killed in the response | 10 pass for whole | 9 are cut. One passed, probably since the dying process had yet to close its listener |
| has a handler that raises an exception in it | 10 pass for whole | 10 pass for whole |
| stops listening, and then finishes the response | 10 are whole | **10 are cut, though they were whole** |

So it misses the commonest failure, and turns each graceful restart into one.

[The second](../patches/J1b-ending-such-a-stream.patch) gives a stream J1's rule: it sends the body, and then cuts the stream. That closes the gap, but a healthy backend of this kind then held none of ten streams, where today it holds all.
J1 could pay that price, because the guide had always asked for a length in a WebSocket's answers. It has never asked for one here, so this would break backends that follow it, at every request.

## Why no third will do

Take a handler that writes `1` and returns, and one that writes `1` and raises an exception before `2`. The server closes the connection in both cases, and goes on listening. The proxy gets the same bytes, and the same answer to anything that it may ask later.
So any rule cuts the first or passes the second. A client that connects straight to that backend is in the same place.

The proxy could pass such a response on with no chunks, and so not vouch for its end. That was not built. Clients take that end for whole as well, and each would lose its connection.

A second reader, a model, agreed for responses that are passed through. For held streams the second patch does remove the harm, so that part is a trade-off, and J1b stays a known issue.
