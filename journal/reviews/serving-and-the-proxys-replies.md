# Serving, the hub's batches, and the proxy's replies

A model that wrote none of this code read it and ran it at a1db385f, on three cores of a busy host. Each load ran once, against the real programs.

## The changed test

`TestTheMapsAreAsTheirVersionRecords` now lets one recorded map, `waiters`, be absent from the build. It still fails if a map of that name returns in another shape, or if any other goes or changes. It is as strict for every other map.
The rule guards pinned state, and `inheritWaiters` carries that forward: 14,000 clients that had sent to a successor of 0.2.0 were all reset within a second of the verdict, after its agent was upgraded in between.
**It is looser for going back.** Nothing carries waiters into the old map, so a downgrade in the middle of a failover leaves them to their next try.

## What was run

| load | faults | result |
|---|---|---|
| 5,000 Tidewater clients over TCP and TLS that subscribe, unsubscribe, publish and pipeline in torn writes, with lines of the greatest length | Seven drains. The backbone was paused for 1.5, 3 and 11 s, killed twice and cut from a gateway, and workers were replaced | 1.16 million deliveries and 16,000 moves. No gap, repeat, disorder, hang or wrong `crc` |
| The same, with two thirds of the workers from 0.2.0, and a backbone that went from 0.2.0 to this build and back | The same | The same |
| 150 WebSocket clients of the proxy that pipeline, mostly read slowly, change channels and end by a FIN or a close frame. Their backend publishes before each reply | 27 drains; then 17 with small send buffers and the log paused for 2.5 s in every third | All 3,314 sessions were whole and in order |
| 6,000 connections behind stateful firewalls, in 8 buckets | A drain | Connection tracking had no entry for the VIP. The doctor passed at 3,000 and warned at 6,000 |

It found [one bug in `--connections`](../bugs/connections-outgrew-the-egress.md), and [one in the queue of resets](../bugs/F3r-resets-of-a-very-large-gateway.md).

## The audit's rounds

`proxy-outages` passed, in one run. `proxy-patching` failed P5 in two runs of three, with a p99 of 379 and 422 ms for the moved, and 490 and 524 for the rest. Nothing else failed.
The last two runs timed each of the backend's publish calls, and sampled the cores. The third also began its drains 4 s after the flood, which did not help.

The late deliveries come in a burst of about a second, as a drain begins. The three cores are then about 90% busy, and a publish call takes up to 100 ms, where its median is 1.2 ms.
The audit's backend makes one such call at a time, so every client's reply queues behind them, on every gateway. In the run that passed, the longest wait in that queue during the drains was 172 ms, and the worst stall 178 ms.
In the one that failed they were 354 ms and 1 s, so the queue is only part of it there. What used the cores was not traced, and the round was not run on more of them.
