# net/http

A new user needed 80 fragile lines to move a `net/http` server, and lost a half-arrived pipelined request. The trouble is that net/http reads
ahead into a buffer that nobody can reach. The options were weighed by reading, and only the last of each group was built.

## Between requests

| option | why not |
|---|---|
| our own HTTP server, calling `http.Handler` | years of hardening would be lost, and it would not be the user's `*http.Server` |
| infer what is buffered from the size of net/http's reads | it depends on the insides of two packages |
| withhold each head until it is whole | `ReadHeaderTimeout` would no longer bound a slow client |
| **follow the framing, and let no read cross the end of a request** | chosen |

Then all that net/http holds between requests is the start of a head, of which we have a copy. The head is parsed twice, the first time by
`http.ReadRequest`, so that the two cannot disagree on a body's length. Our copy decides only when a connection may move.

A test that moves at every offset of four pipelined requests found one bug. net/http forgives a blank line only after a POST, and the next host has not seen the POST.

## Event streams

A callback, as for WebSockets, would have needed a second handler. But a stream's handler already knows how to resume, since browsers reconnect. So the target
repeats the request with `Last-Event-ID`, and drops the head of the response. That also rebuilds whatever the middleware puts in the context. The price is that
middleware runs again, so `Resumed` lets it skip a login. It is not automatic: a handler that ignores the header would repeat events. For the same reason
a stream stays while its last event has no ID.

A WebSocket has no such convention, and its state is more than an ID, so it gets the callback.

## HTTP/2

net/http speaks it only on a `*tls.Conn`, or unencrypted, so it gets the second, beneath `relaytls`. The only way to send GOAWAY is `Shutdown`, so those connections go to
a copy of the server, which a drain shuts down and replaces. The agent announces a drain only when the last bucket has gone, or a client could reconnect to the same host.

The example's change is 16 lines, imports included.
