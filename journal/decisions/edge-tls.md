# relay-edge: client certificates, routes by SNI, and small records

**The problem.** A broker for devices had to end TLS itself, since the edge could not ask for a certificate or say whose it was. One port could not serve two names differently, two VIPs could not share a port, and a device that asked for records of 512 bytes got 8,000 (C8, C9).

## Ending some names and passing others, on one port

| option | |
|---|---|
| read the hello inside the handshake | A handshake stays. So half a hello would hold up a drain for two minutes, though nothing in it needs this host |
| a sorting listener beneath TLS | It needs a goroutine and a channel of its own, which every move of every TLS pair would cross, even with no route by name |
| **a look before the handshake, in the layer's listener** | Chosen. It is asked of each new client, so a reload can add the first such route. It shares the handshake's limits on time and number. It does not stay: on `ErrMoving` it puts the bytes back and hands the client off as a new one |

The pair of a passed client reads the hello again, parked, and that alone chooses its route. A listener with no `cert` needs only this second reading, so it has no layer, as before. If a reload comes between the two, the pair finds no rule and is reset. It never reaches a backend that trusts `client-ca`.

**A wrong guess:** that a TLS listener could take any plain pair. It would also have taken those of a gateway whose settings wrongly lack `cert`, and reset the ones that had yet to dial. So a passed pair says so in its state, and the rest are still declined before the commit.

**A hole that this would have opened.** A layer gives a silent client back as new, and silence was the kernel's count of bytes, which starts again at a move. A hello that travelled as unread bytes, and was then read by the handshake, would have counted as silence and been lost. Reading such bytes now ends the silence. This was found by reading, and not seen.

`crypto/tls` was not used to read the hello. It blocks for the rest, and shows which extensions came but not their values. A fuzzer checks that the two agree on the name.

## Small records

`crypto/tls` writes the ServerHello, and the transcript covers that, so the request cannot be acknowledged. The data is cut up all the same. The handshake is not: a client that got no acknowledgement has no reason to expect that, and some small stacks cannot join a message's pieces.
The limit ends the state only if there is one, so 0.2.0 declines only those clients. A first try put it after the failures, which are themselves left out when there are none, and no such client could move. Its test showed that at once.

## Revocation

| question | chosen | why |
|---|---|---|
| where to check | `VerifyConnection` | `VerifyPeerCertificate` is not called for a resumed session |
| which parser | the deprecated `ParseDERCRL` | `ParseRevocationList` refuses version 1, which `openssl ca` makes unless it has a `crlnumber` |
| an old list, or an authority with none | serve, warn, and fail `--check` for the first | OpenSSL refuses every client. A cron job that has failed would then cut off a fleet |
| signatures | only `--check` and the log mind them | The file is trusted as `client-ca` is, and an intermediate's certificate may be known only to its clients |
| a revoked intermediate that is also in `client-ca` | refused | Otherwise its short chain would pass |
| a revoked client that is connected | stays | As in HAProxy. A wrong list would otherwise reset everybody at once. But moves let it stay for ever, so a paced way to end it is worth having |

A check takes 2.7 µs for each certificate, with 10 entries or 100,000. Those take 45 µs and 290 ms to read.

## What it costs

| | before | after |
|---|---|---|
| TLS's share of a move with no certificate, three runs each | 2.67 to 2.89 µs, 5 allocations | 2.86 to 2.95 µs, 5 allocations |
| the target's check of a client's certificates | 19.8 µs, 109 allocations | 7.6 µs, 35 allocations, by parsing its own once and remembering issuers |
| a pair's struct, with HTTP's pointer and the access log's | 112 bytes | 144 |

One pointer for all that is rare would win those 32 bytes back. It was not done, since each use would have to allocate first, and a pair's two sockets take kilobytes.

With 60 clients that connected again and again by all three ways, and paused in the middle of each hello, 230 drains and 46 restarts of edges in 60 s lost none of 11,637 connections.

## Shared ports

The agent already knew a worker by its VIP, so only the edge's own refusal had to go. But it counted all of a port's listeners when it dealt buckets out to them. With two VIPs, half the buckets would have fallen back to the kernel's hash, which spreads a bucket over several workers. It now counts those of one address.
