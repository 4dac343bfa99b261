# Three gaps in the edge's routes and revocation

## A request that hid in a POST's body

**How it showed.** Python's `http.server`, with a `do_POST` that reads no body, was sent a POST whose body was `GET /admin` with `X-Forwarded-For: 6.6.6.6`.

| proxy | the hidden request was served |
|---|---|
| `relay-edge` | yes |
| HAProxy 2.6, by default | yes |
| nginx 1.22, by default | no, since it sends `Connection: close` with every request |
| nginx 1.22, with `keepalive` | yes |

The edge promises more than those do: every request at a backend was routed there.

| option | verdict |
|---|---|
| blame the backend, in the documents | A note is no fix |
| close the leg after every body | Safe, but even Socket.IO's one-byte pong pays a dial |
| keep it if the body has no line's end | Not safe. `GET /admin HTTP/1.1 ` joins the next request's first line, and a server that reads three words and ignores the rest takes it |
| keep it if the body is all here, and is visible ASCII with no space | Chosen. What is left unread can only lengthen the next method. Python splits at 0x85 and 0xa0 too, so bytes above ASCII count as spaces |
| wait for a small body, so as to spare more | Not built. A server may answer a head alone, and the client may wait for that |

The method no longer matters, so that rule went. The price is a dial after most requests with a body, and so a wait of up to 5 s for the next if the agent is away. A backend that ignores `Connection: close` as well as the body is still open to this.

| small POSTs in a lab, on three busy cores | leg kept | dialled afresh |
|---|---|---|
| one client's median, in three runs of 3 s | 0.12 ms | 1.04-1.07 ms |
| requests a second from 32 clients, in one run | 5,100 | 2,700 |

Every leg left from the one egress address, so a bucket's ports did not run out.

## A drain filled a gateway that was cut off from one route

A listener said only whether it reached any backend. To ask for all routes instead would be wrong: one route that is down everywhere, or has no backends yet, would make every gateway say no, and hide one that is cut off from everything.
So each route has a bit, by a hash of its name. A source's service carries the bits that it reaches, and a target that misses one counts as lacking that service. What both miss is not asked for. Two routes with one bit can hide a fault of one while the other is down everywhere.

Such a gateway does not lend its own buckets (V16c). For that its health would have to be `Failing`, and every gateway would be so for as long as any route is down everywhere, which stops a roll.

## A revocation list that went from its file

A file with two authorities' lists was replaced by one with only the first. That parsed, so the second's revoked clients were let in, and nothing was logged. The last list of each authority is now kept, and `--check` fails if an authority has none.

An old list still refuses only those that it names. Refusing everyone, as OpenSSL does, turns a failed cron job into an outage, and the old list already draws an error each hour and an alert.
