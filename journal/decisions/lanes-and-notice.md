# Lanes, and a drain that uses its notice

**The problem.** The [window](the-window.md) widened until freezes took 35 ms, whether or not that moved anybody sooner. On hosts whose processors were full, all of that was a queue. And a drain with `--deadline 30s` ran flat out, even
in a burst: a zone emptied in 1.4 s, and took its busy clients' p99 from 29 to 206 ms.

## How many at once

A handoff now weighs 64, and the budget is 5 ms. But a budget alone closes every lane wherever one handoff takes longer: on a long path, a slow host or a throttled worker. So the budget is never under 1.5 times the mean freeze
with the fewest lanes. `core/pace/lanes_test.go` has a model of two hosts, in which each design was tried, with handoffs of 48. These are connections a second, and the mean freeze in ms.

| hosts, and what they could move | the baseline is a running mean, and is doubted by 1% a round | a mean of six, doubted likewise | **a mean of six, measured again now and then** |
|---|---|---|---|
| eight cores: 133,000 | 132,000; 5.0 | 133,000; 5.0 | 132,000; 5.0 |
| two cores: 33,000 | 33,000; 5.0 | 33,000; 5.5 | 33,000; 5.0 |
| eight slow cores: 20,000 | 13,900; 20 | 16,800; 22 | 18,900; 28 |
| a round trip of 20 ms | **3,300**; 23 | 28,600; 23 | 36,200; 23 |
| workers that stop for 60 ms in 100 | 55,000; 11 | 49,000; 12 | 55,000; 11 |
| the freeze, long after a start that was eight times slower | **49** | **34** | under 6 |

- A running mean stops rising as soon as the budget passes the freeze, since a third lane then opens. The drain stays at three.
- Doubt takes too long when freezes are long, which is when it matters. Closing the other lanes for six handoffs, after 8 freezes and then ever less often, costs a tenth at most.
- The first six handoffs always measure. Otherwise a freeze just under 5 ms, with nothing busy, leaves no budget to grow into, and no baseline either.
- A gain of 0.8, for 0.5, widens sooner on a long path, and oscillates on full hosts: 6.4 ms for 5.0. The middle column had 0.8.
- The shortest freeze lately was not built as a baseline. A throttled worker's are either very short or very long.

These are single runs with handoffs of 48, on five shared cores, where a handoff's own work is about 10 ms, so the baseline sets the budget.

| | drain, s | freeze p50, p99 | busy clients' p99, ms | µs a move |
|---|--:|---|--:|--:|
| 8,000, the window on streams | 0.88 | 32, 73 | 78 | 292 |
| the same with lanes, and no other change | 1.27 | 16, 40 | 42 | 401 |

So **small handoffs cost time and CPU** until the work for each is cheap. With the batches to workers and the cheaper repair as well, against 4c1246d1:

| | 4c1246d1: s; freeze p50, p99; p99.9 stall | now |
|---|---|---|
| shedding 4,000 of 8,000 | 0.48; 31, 94; 83 | 0.40; 11, 27; 21 |
| 1,000 with 100 KB of state | 1.02; 24, 116; 104 | 0.61; 9, 25; 20 |
| 15,000, in buckets of 7 for 4c1246d1, whose bench cannot choose, and of 120 now | 1.83; 33, 72; 60 | 1.65; 26, 49; 44 |
| 8,000 through bursts, on 15 s of notice | 1.49; 33, 76; 80 (control 27) | 5.18; 4.4, 13; 36 (control 23) |

The size was chosen last, once those changes were in. These drains of 15,000, in buckets of 29, ran in turn on the same five cores, on a host that was busy with other work.

| a handoff's weight, and its mean connections | drain, s | freeze p50 | µs a move |
|---|---|---|---|
| 32; 32 | 1.19, 1.7, 1.97 | 8.0, 13.0, 13.4 | 230, 306, 331 |
| 48; 40 | 1.41, 1.64, 1.40 | 13.6, 13.8, 12.3 | 271, 298, 266 |
| **64; 63** | 1.26, 1.22 | 14.0, 13.8 | 229, 220 |

We had guessed that the freeze would follow the size. It hardly does on full hosts, since a large handoff's sockets share several threads, and a small one waits as often for a processor. So 64 is in use.
**A freeze of 5 ms was seen only in a drain that was spread out.** Two lanes seem to take about 9 ms on these cores, and the budget is half as much again.

## On notice

The work is spread over 40% of what the fronts leave of the notice. That is safe by itself, since it delays only a drain that is ahead of that schedule. The rest is kept for a target that fails.
Spreading over all of it gains little more stall, and a shutdown's five minutes may be more than its host has. So it is 10 s at most, and 1 ms for each connection. A roll's deadline is no notice, and other hosts wait for it, so it is not spread.

Giving way to a burst is not safe by itself: it once lost clients that there was time to move, and a deadline then forbade it. It is allowed again, but only while what is left would fit at 3,300 a second, which a busy host manages.

Two things that a flat-out drain had hidden came to light by reading, and each has a test. A second command's sooner deadline was ignored, which now cost time. And each handoff set the next one's
time from its own start, so timers of 2 ms held a million to 24,000 a second.

**What it costs.** Servers hear that a drain is waiting for them only once the buckets have gone, so connections that cannot move got less of the notice. That, and the 3,300, [both missed deadlines](../bugs/notice-spent-before-it-was-needed.md), and were changed. And a target takes 1,024 handoffs that the store has yet to confirm,
which is now about 60,000 connections, and was 130,000.

## The store, and the end of a drain

A target shared a write among handoffs only while it could see the next one. With two to five lanes over several targets, or a drain that is spread out, it seldom can, and wrote every 25 ms. An Offer now says whether more
buckets follow. If so, both sides write every 100 ms. The last write waits for nothing, where each side used to wait out its 25 ms.

| | before | after |
|---|--:|--:|
| from the last commit until the gateway is empty, ms | 40, 40 | 18, 13 |
| the store's and the fronts' CPU for a move, µs; not alone, and of 8,000 connections before but 15,000 after | 33 | 17 |

What is left of a drain's fixed cost is about 80 ms on idle hosts: 9 for the probes and their TLS, 13 for the mark, a second probe and the plan, 13 to 18 for the last two writes, 27 for the fronts, of which 20 are for
their last packets, 3 to ask the targets, and 11 to store and save the last mark. A move has about 25. The ramp by receipts adds two steps of about 20 ms. Streams are opened beside the probes, so their handshakes add nothing at the source.
