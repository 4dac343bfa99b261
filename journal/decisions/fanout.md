# Fan-out, and what bounds a burst

**The problem.** Every worker read every message, which 500 gateways cannot afford. Each connection had a goroutine, and a delivery
cost the gateway four times its floor. On the [harder bench](harder-bench.md) a burst overwhelmed it with no drain running.

## Splitting the feed

| option | why not |
|---|---|
| hash the topics into shards | Each client has a topic of its own, so a worker with 7,500 needs every shard. Reasoned, not built |
| a NATS subscription for each topic | No batching: about 130,000 separate deliveries a second from the backbone in a burst, and a request to JetStream for each move. Reasoned, not built |
| **a router that knows each worker's topics** | Chosen. It batches, and answers a new topic with its recent messages in the same round trip |

A lost batch, a dead router and a move are now one case: the subscriber pauses at its position, the hub asks for what lies after it,
and the archive is the last resort. The old hub had separate code for a gap. Rewriting it showed a bug that had not been seen: a topic that was
being unsubscribed could resume on the next host after a gap. It is now left out of the positions.

## What a delivery costs

`relay lab bench`, 60,000 connections, 32 idle cores. Each row is one or two runs, so only large differences count.

| build | gateways' CPU for a delivery | control p99 in bursts, ms |
|---|---:|---:|
| `dbe2a2d`: goroutines, the whole feed | 68-70 µs | 590-1,170 |
| `0432395`: parked, split | 59-62 µs | 480, 489 |
| `84b10c3`: and batches every 5 ms, not 2; input gathers for 1 ms | 57.5 µs | 635 |
| the same, with `GOGC=400` | 57.0 µs | 533 |
| `0ac16c8`: the gateways share 22 cores, in place of 11 and three times 4 | 64 µs | 449, and 365 with `GOGC=400` |

The floor is 17 µs. I had expected parking to come near twice that, and it gained an eighth. A profile of a worker shows why: half of
its time is inside `sendto`, where the lab makes the sender's thread do the work of the router, the client's TCP, its ACK, a front and
the gate. The floor pays that too, but on 8,000 sockets from one thread, with nothing else running. Scheduling is 17%, and no function of ours is over 2%.

**A limit on publishers.** Clients on the nearly idle targets waited as long as those on the source, while
`PING`s were answered in 50 ms. So I looked upstream. Tidewater read until it had one whole line, and TLS
gives one record at a time, so a publisher got one `PUB` for each round trip to the backbone. In a burst it needed 134 a second.
It now reads all that has come (`98107e8`). That limit was real, but it was [not the cause](../measurements/targets-2.md): the bench's own clients were
saturated, and the stalls on this page include their delay.

**Cores.** With four cores each, a target was as full after the drain as the source had been before it, and the second burst gave a p99 of
1,200 ms. With 22 shared it was 389. This machine is too small to give each gateway its own, so the bench no longer tries.

## What it cost

A worker's peak memory is unchanged, at about 125 MB for 7,500 connections. A message waits up to 5 ms for its batch. The build of Tidewater on
`net.Listen`, to which the bench compared Relay's overhead, is gone, since it cannot park.
