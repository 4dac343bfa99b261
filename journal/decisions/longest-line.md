# The longest line

Tidewater's protocol says that lines hold at most 64 KiB. It also says that a `PUB` reaches every subscriber as a `MSG`, which is the
same line with a number added. The audit sent a `PUB` of 65,536 bytes and got a `MSG` of 65,538. Both rules cannot hold there.

| option | who is surprised |
|---|---|
| refuse a `PUB` within 21 bytes of the limit | a publisher that kept to the protocol, which has no such `ERR` |
| cut the payload short, or split it | every subscriber, silently |
| deliver it whole | a subscriber with a buffer of exactly 64 KiB, on a topic with such payloads |

We deliver it whole, as before. It alone loses nothing, and the protocol's only consequence of a long line is for one that a client
sends. [tidewater.md](../../docs/reference/tidewater.md) gives the exact bounds, and the protocol's tests send the longest `PUB` on every transport.
