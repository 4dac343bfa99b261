# Every timer and size limit in `proxy/`

**Problem.** Most of the proxy's losses were a limit that fired on a peer that was well. So each that can end a connection or drop data was checked against three rules:
it does not fire while the peer makes progress, it does not count our own pause, and it ends with an error that is counted.

No time below counts a pause of the process, unless its row says so. "Stall" means that any progress begins it again.

## Requests (`internal/pass`)

| limit | on | ends with | counted |
|---|---|---|---|
| 30 s; 10 min | a first request's head; the wait for a later one, with its head | a close. No request has begun. Not a stall, or a stranger could keep a descriptor for weeks | no |
| 64 KiB | a head, either way | 431, or 502 | the 502 |
| 5 min stall | a client in its upload | a reset | yes |
| 15 min stall | a client that takes no response | a reset | yes |
| 5 min 29 s stall; 29 s stall | a backend that takes no upload; that begins no response | 504 | yes |
| 15 min stall | a backend in its response | a close before the end, or a reset if nothing marks the end | yes |
| 256 KiB; 5 s stall | the rest of an upload whose response has ended | a close after that response. The last 5 s count a pause | no |
| 2 s; 15 s | a dial; a TLS handshake with the backend | 502 or 504. Events are sent again | yes |
| 1 s | an idle connection to the backend | nothing is lost | no |

## WebSockets and streams (`internal/hold`)

| limit | on | ends with | counted |
|---|---|---|---|
| 15 s | a turn, or `100 Continue` | another try | no |
| 15 s | an `OPEN`, or the body that begins a stream. Not a stall | 504 | yes |
| 5 min 15 s | the answer to events that have left. Not a stall | 1011, and later messages are dropped | yes |
| 30 s | a backend that is away | 1011. The messages are kept | yes |
| 0.5 to 15 s | the log's head | the request goes ahead; 503 or 1011 if a place is then in doubt. A subscriber's own close is answered with 1011 | the errors |
| 3 s | the backend's reply to a client's close | the client's own code | no |
| 15 min stall, then 5 s, then 8 MiB | a client that does not answer a close frame. The 5 s count a pause | a FIN, and a reset if it sends. All that was acknowledged is passed on | yes |
| 128 KiB | a client's message | 1009 | no |
| 7 MiB; 4 MiB; 128 KiB; 256 | one event; the body that begins a stream; headers and metadata; channels | 1011 or 502 | yes |
| 15 min stall; 5 min 15 s stall | a client, and a backend, in an answer of over 4 MiB | 1011 | yes |
| 4 MiB | a client that is behind | 1008, or a cut stream | yes |
| 1 MiB; 256 KiB | messages that wait; output that is unread | the client is not read. Pongs in a run that crosses the 1 MiB are dropped | no |
| 7 MiB | the state of a connection that moves | the library's error | by the drain |

## The process, and publishing

| limit | on | ends with | counted |
|---|---|---|---|
| 30 s | a stop's search for another proxy | 1001 for WebSockets. A stream is cut once it has caught up, or stalled for 15 min. Idle connections end at the exit, which has no limit | exit 1 |
| 15 s | a stop for a replaced log | it goes on serving | logged |
| 30 s; 30 s stall; 1 min; 10 min | a publish call's head; its body; a write; an idle caller | a close or 400. Before the write, nothing is published | the 400 |
| 10 s stall; 4 min | the log's taking the items. The 4 min count a pause, as the log's memory of IDs does | 503 | yes |
| 16 KiB; 4 MiB; 512 KiB | a call's head; its body; an item | 431 or 413 | the 413 |
| 1,024 or 2,048; 32 | callers that have shown no key; callers for metrics | the oldest is closed | no |

## `relay-edge`

| limit | on | ends with | counted |
|---|---|---|---|
| 20 s; 5 s; 8 tries; 90 s | a dial; TLS with a backend; one round; rounds in which a backend is silent | the next backend, and then a reset | yes |
| 1 h stall | the peer of a side that has failed | a reset | yes |
| 1 h stall, the library's | a peer's last bytes | a reset | no |
| 2 s, which counts a pause | a health check | two in a row send new clients elsewhere | yes |
| `stop-timeout`, none by default | a stop | a reset | exit 1 |
