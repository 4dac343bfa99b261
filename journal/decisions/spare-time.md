# What a drain does with the time that it can spare

**The problem.** Nine of 48 gateways, warned together in a burst, stalled their clients for 240 to 430 ms, and were empty with 11 s of their notice left.
[The measurements](../measurements/nine-of-48.md) gave two causes, either of which was enough: probes in the burst, and moves that each drain spread by its own size alone.
One gateway of 60,000 also moved a fifth of its clients in bursts. It could wait for only 2.4 s, and two lanes in a burst made it seem too slow to wait at all.

## The choice

All of it is for a drain whose host will go at its deadline (`core/pace/notice.go`). A roll's drain, and one with no deadline, keep their pace.

| rule | why |
|---|---|
| It spreads its work by 1 ms for each connection of all the drains that it knows of, up to about a fifth of its notice | They share their targets. It takes the others to be as large as itself |
| In a burst it asks one target, moves about 80 connections to it, and asks the rest only afterwards | [Time is spare only on evidence](../bugs/notice-spent-before-it-was-needed.md), and only a move gives any. That costs one pair's handshakes, and not 39 |
| It may put the rest off for as long as its own speed still ends it 1.5 s before half of its notice, or when it would have ended anyway, and for at most 5 s or three times its spread | A fixed half of the spread did not outlast a burst |
| After a freeze of over 25 ms, and over twice its shortest, it rests for three times the excess | A freeze queues on the target too, whose traffic the source cannot see. A long path makes every freeze long, and gets no rest |
| It opens its lanes as soon as its speed says that it would need three quarters of what is left | It used to wait until a quarter of the notice had gone. In a burst this also shows within 0.2 s what the hosts can do, so that it can then stop |
| It then uses handoffs of 256, if 20,000 are left and their states are small, and takes no inventory | Both save the processor time that it lacks |
| A burst is also judged over 240 ms, and from 1,000 packets a second | A gateway of 1,000 clients barely reached the old 5,000 |
| Only a drain of over 3,300 asks its targets while it waits for other warnings | A small one has no use for the 0.3 s, and asked five times |

## What lost

| design | numbers |
|---|---|
| [24 targets for each source](../patches/twenty-four-targets.patch), in place of 39 | The agents took 13 processor seconds for 19, in one pair of runs. But that time now falls outside the burst. If each source misses one or two of the other eight, the model's fullest target has 1.05 or 1.09 times the mean, for 1.01 or 1.03 |
| 16 targets | 1.11 and 1.20 in that model, where the aim is 1.1 |
| Waiting until 6 s before the deadline | It waited out two whole bursts, and had p99 stalls of 85 to 155 ms. But [a long outage of the store then failed it](../bugs/b2-2-spare-time-ran-into-the-second-half.md) |
| Cheaper TLS between agents | Not built. We had guessed that handshakes were most of the fixed cost, and they are a tenth |
| Waiting out a burst with no move first | Not built. A host whose link is slow would give away time that it needs, as it once did |

## Faults

`relay lab bench --stores 3 --even --notice 15s` had two or three gateways drained, on four cores. One run each, of the design that waited until 6 s before the deadline. Some had a build that always believes itself in a burst, and so uses all its spare time.

| what loses its power, and when | always in a burst | the last drain exited 0 after, s |
|---|---|--:|
| nothing | yes | 9.9 |
| a target, at 7.5 s, the peak of the moves | yes | 11.1 |
| a target, at 8.4 s, just before their end | yes | 11.0 |
| the store's leader, at 8.0 s | yes | 9.8 |
| a target, at 2.5 s | no | 5.3 |

**What it costs.** Several small drains take longer: nine of 1,000 take 6 or 7 s for 4.
