# Why a million do not move, and what a dense drain waits for

**The goal was a million connections in 11 s. About 260,000 move in 15 s.** We had guessed at something serial, because the machine had 12 idle cores. That was wrong: the figure was a mean over the whole window.
While the drain runs, the gateways' cores are nearly full, and the clients' are full.

**The method.** `relay lab bench --load dense --connections 1000000 --rate 10 --busy 30`, on 32 cores, of `69b023df`. The gateways share 19 cores and the clients 10.
[A script](../patches/sampling-a-drain.patch) read `/proc` for five seconds of the control and five of the drain. Each column is a single run, with under a second stolen.

| | `--round 30s --notice 15s` | `--burst=false --round 15s --notice 45s` | the same, if the agent [seldom collects](../patches/an-agent-that-seldom-collects.patch) |
|---|--:|--:|--:|
| deliveries a second | 79,000 | 154,000 | 154,000 |
| the control's p99, ms | 331 | 279 | 280 |
| idle, of the gateways' 19 cores: control; drain | 6.6; 3.1 | 4.6; 1.7 | 5.0; 2.5 |
| idle, of the clients' 10 | 0.1 | 0 | 0 |
| cores of the source's workers, in the drain | 7.0 | 9.7 | 9.3 |
| cores of the source's agent | 3.1 | 2.4 | 1.1 |
| µs of that agent for a move | | 145 | 59 |
| its memory, MB | 1,280 | 1,280 | 3,716 |
| a freeze's p50 and p99, ms | 37, 343 | 45, 295 | 41, 236 |
| **moved when the power went** | 262,000 | 467,000 | 592,000 |

In the first run, 11,000 moved each second while bursts came, and 33,000 after them.
Every client also gets a message in each round, so these loads are two and four times "a message in 30 s". We saw that only afterwards.

**The roofline.** A move costs about 350 µs with TLS and WebSocket, so a million are 350 core-seconds. With all 19 cores that is 18 s, and serving takes a third of them or more.
At the prototype's 100 µs it would be 5 s, or 8 beside the serving. So no change of pace can meet the goal on this machine. A move must first cost a third of what it does, and over half of that cost is in the workers.

**The agent's collector** is the one cost that grows with the gateway. With 60,000 connections in 32,768 buckets the source's agent takes 39 µs for a move, a fifth of it collecting, and the buckets add about a tenth.
With a million, it marks a ledger of 700 MB each time. Letting the heap grow fivefold moved 27% more, for 2.4 GB. We did not keep that, since the drain fails either way and every full gateway would pay the memory.
A ledger without pointers would gain the same for nothing, and was not built.

## 200,000

Here the pace is the limit. It opens lanes only until a freeze is half as long again as with two, which spares the clients and leaves cores idle.

| `--load dense --burst=false`, one run each | drain, s | a freeze's p50, ms | p99; p99.9 stall, ms (control's p99) | idle, of 19 cores |
|---|--:|--:|---|--:|
| as it is | 8.6 | 15 | 65; 80 (48) | 3.3 |
| with [twelve lanes at the least](../patches/twelve-lanes-at-the-least.patch) | 5.4 | 23 | 65; 92 (40) | 4.9, as the drain ended |

The first run was also the machine's first, and cost 361 µs a move against 270, so not all of that gain is the lanes'. We did not keep them: twelve lanes on a host of two cores would only lengthen its freezes, and a drain with no deadline is meant to spend time and not stall.
At 270 µs and 12 spare cores the roofline is 4.5 s, and the goal was 3.

## In turn with 4c1246d1

These are three runs of each, on one machine, with the seeds 9201 to 9203. [The manual](../../docs/measurements.md) has the other side, `a905a8df`.

| 4c1246d1 | drain, s | p99, ms (control) | µs a move | stolen, s |
|---|---|---|---|---|
| 200,000 dense | 18.7, 24.4, 11.8 | 70 (40), 89 (50), 57 (45) | 690, 739, 489 | 9, 82, 1 |
| 30,000 over 80 ms | 1.4, 2.3, 1.5 | 73 (35), 154 (36), 73 (31) | 416, 478, 452 | 0, 22, 4 |

The dense drain is shorter than it was, but **its p99 is no better,** and in two of the three pairs it is worse. Our control was worse in all three.

The same was done for `7ac27388`, with the seeds 9301 to 9303.

| 4c1246d1 | drain, s | p99, ms (control) | stolen, s |
|---|---|---|---|
| 60,000 through `Read` | 1.7, 3.4, 1.8 | 33 (3), 61 (7), 32 (3) | 0, 94, 0 |
| parked | 1.4, 3.8, 1.4 | 27 (6), 39 (8), 26 (6) | 0, 57, 0 |
| `relayws` | 1.7, 1.8, 1.8 | 32 (13), 35 (13), 33 (11) | 0, 0, 0 |
| 30,000, while a target dies | 4.3, 4.2, 5.1 | 55 (41), 58 (50), 50 (22) | 1, 45, 0 |

**With a light server the new handoff shows: the p99 is a quarter of what it was, and within 3 ms of its control.** Our one run with 113 s stolen had 149 ms, which is worse than 4c1246d1's with 94.

And for `cb2c86d7`, with the seeds 9401 to 9403. Under a second was stolen in each.

| 4c1246d1 | drain, s | p99, ms (control) | µs a move |
|---|---|---|---|
| 60,000, steady | 4.1, 6.2, 4.1 | 69 (26), 102 (43), 63 (28) | 523, 465, 474 |
| 9 of 48, in a burst | 2.9, 2.6, 2.4 | 354 (85), 339 (107), 431 (62) | |

Only one of our three runs of 9 in 48 had its processors. It was 47 ms over its control, and the goal was 30. A first try, with twice the clients, ran out of the time that we gave it, and the Python worker's lab did not start on that machine for either build. We did not find why.
The steady drain of `163217f7`, on another machine, took 2.8, 2.4 and 2.5 s, with a p99 of 49, 55 and 34 ms (34, 43, 33), and 267, 258 and 282 µs a move.
