# What a worker spends, and why a burst stalls

The aims were 36 µs for a delivery, a control under 60 ms through bursts, and a shorter share of the freeze. **None was reached.**

## A delivery

By `perf`, with 9,000 connections in steady traffic, on a busy machine:

| | µs |
|---|--:|
| `sendto`: our TCP 7, the gate out 2.4, and 20 for the lab's router, the client's TCP and its ACK through a front and the gate | 29.5 |
| the scheduler and its monitor thread | 3.5 |
| requests: polling, reading, parsing | 4.5 |
| the backbone's link, with its TLS; the hub; publishing | 5 |
| TLS, WebSocket and the queue, mostly cache misses | 3 |
| growing stacks | 1.6 |
| the rest | 2 |

Every update is acknowledged at once, and the send pays for that too. The floor's 18.5 µs has warm caches. So 36 µs leaves 6.5 for all that is not the send, which takes 19.6, in no piece larger than 5.

## A burst is overload

We had guessed that `SaveWakeups` adds threads too slowly, or that a collection strikes. Either would show as a peak. With 60,000 connections on 32 cores, the worst delay instead rises all through a burst:
38, 53, 77, 93, 113, 122, 194, 232, 260 ms in its tenths of a second. The gateways then use 16 to 17.4 of their 19 cores, and the clients 8 of their 10, with up to 160 ms of their own lag.
So each 1% of CPU is worth about 10 ms for each second of a burst. One run each, seed 501, rounds of 10 s:

| | control's p99, ms | µs a delivery | stolen, s |
|---|--:|--:|--:|
| as it is | 147; 262 | 53.4; 51.7 | 2; 13 |
| every thread, always | 728 | 55.6 | 17 |
| `GOGC=1000` | 799 | 56.9 | 31 |
| every thread as soon as those in use are full, or connections move | 531 | 53.8 | 13 |
| the first of those, and writers that yield after each 16 | 290 | 52.1 | 2 |

Stolen time decides more than any of them, but the rise is there in all six. [serving-threads.patch](../patches/serving-threads.patch) has them, chosen by the letters `a`, `j`, `m` and `y` in `GOX`.

## Each change alone

The ratio of a full worker's CPU to that of its sends hardly depends on the machine's mood. One run each, with 7,500 connections:

| | CPU over sends | in growing stacks | control's p50 and p99, ms |
|---|--:|--:|--:|
| before | 1.61 | 2.8% | 23, 49 |
| a writer grows its stack once, while that is empty | 1.62 | 1.0% | 21, 46 |
| and batches of 10 ms, for the router's 5 and the input's 4, with fewer looks at a light load | 1.55 | 1.1% | 25, 45 |

In a nearly empty worker the first cut stacks from 6.8% to 2.6%, and the ratio from 2.72 to 2.66.

We first judged the longer batches by that one run, and left them out. Three more pairs showed that they save most in the nearly empty workers:

| µs a delivery, all gateways | control's p50, ms | p99 |
|---|---|---|
| 57.6 to 52.5 | 21 to 25 | 46 to 45 |
| 46.2 to 39.7 | 16 to 23 | 33 to 34 |
| 52.9 to 48.2 | 20 to 25 | 41 to 46 |
| as it is now: 44.4 to 41.0 | both runs were spoilt by pauses | 163 to 184 |

They are in use, since 8% of the CPU should be worth more in a burst than 5 ms is in the quiet. **That was not tried with 60,000 connections.** The last row has no fewer looks at a light load,
which could delay a burst's threads, and lets a lone connection's input wait only 5 ms. A crowd of clients that each wait for an answer before they ask again now make 100 requests a second each, not 250.
To go back, set `Gather` in Tidewater's `Listening` to 4 ms, and the router's `flushInterval` to 5.

## The workers' share of a move

It is 70 µs: collections 11, opening 11, closing 10, saving 7, decoding messages 7, lending 7, checking 6, restoring the layers 5, the link's writes 2. Nothing walks a worker's connections.
Tidewater's state took 9 of those, half of it for two protobuf maps, which are now lists with the same bytes. A link closes a batch of descriptors under one guard, which was 1 µs each. Neither was timed again.

The wait is longer than the work. For 40 connections, stamps in the link gave these means, in ms:

| | until the worker hears | until it has answered all | until the agent has read and inspected them |
|---|--:|--:|--:|
| `Yield` (three runs) | 1.6 to 2.2 | 4.4 to 6.3 | 2.4 to 3.3 |
| with writers that yield (three) | 1.4 to 3.7 | 3.8 to 6.5 | 2.4 to 3.6 |
| and every thread (two) | 1.2, 2.1 | 3.5, 4.7 | 2.0, 2.4 |
| or a link that does not yield before it writes (two) | 1.8, 1.8 | 4.3, 4.8 | 1.9, 2.0 |
| `Adopt` (three) | 1.1 to 2.0 | 2.3 to 2.9 | 1.1 to 1.9 |

Only 0.7 ms of a `Yield` is the move's own work. A worker has a link for each port, and Go runs each link's reader and writer in turn with all that is serving clients. None of the three was kept.
One link for each process is the next thing to try, and changes the worker protocol.
