# A proxy that keeps nothing upstream

**The problem.** Only Go servers could adopt Relay. A proxy that keeps an upstream connection for each client must make it again after a move, which repeats the
login and loses what is pushed meanwhile. GRIP has no such connection, and has libraries in many languages, so `relay-proxy` speaks that.

**A client's message, at most once.** WebSocket-over-HTTP has no way for a backend to recognise a repeat. So a message is in one of two places: in `Unsent`, which
travels, or in a request, during which the connection stays. It goes back to `Unsent` only if no connection to the backend was had. We considered staying until
the backend was back, but a dead backend would then hold up a drain. We considered `Expect: 100-continue`, to make a request that dies safe to repeat more
often, but it costs a round trip and relies on every backend. Neither was built. The price: a backend killed in the middle of a request ends that one client.

**Streams.** `relayhttp.Resumable` repeats the request on the next host and needs event IDs. The first costs the backend, and a GRIP stream need not be
Server-Sent Events. So the proxy takes the connection from net/http, writes the chunks itself, and parks it. The connection ends with the stream.

**Two logs.** Each proxy runs a log by default, so two started alike would trade positions that mean different things, and skip messages silently.
The state names its log by the time that the stream was made, and a target with another refuses before the commit.

**Filters are refused,** not ignored: a filter may be all that keeps a message from the wrong user.

**A wrong first try.** When a write to a departed client failed, the backend was told `CLOSE 1011`, a frame that nobody had sent. A test that closed a client
while its echo was on the way showed it. Every failure is now a `DISCONNECT`.

**Not measured:** deliveries per core, latency and memory against Pushpin, and a drain of 60,000 through the proxy.
