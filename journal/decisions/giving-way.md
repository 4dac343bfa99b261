# Giving way

**The problem.** The [old pace](pace.md) learned only from its own freezes, and could fall no more than 3 s behind 3,000 connections a second. So it could not stop,
and a drain with a deadline pressed hardest though it had the most time. In a burst it took processors from a gateway that had none to spare.

Every figure is **one run** on an otherwise idle 32-core virtual machine, with 60,000 connections. The source has 11 cores and each of three targets 4. The
variants are `9a66d25`, rebased since it was measured, where `scripts/tune.py` runs them. Controls are in brackets. They differ by half from run to run, so only large differences mean anything.

## Which signal

`relay lab bench --round 10s --window 10s`, when a delivery still cost 60 µs. Bursts overloaded the gateway with no drain at all, so this is the overloaded case.

| a handoff waits while | drain, s | moved p99, ms | over its control |
|---|---|---|---|
| nothing: only the limit on those frozen at once | 8.2 | 848 (490) | 1.73 |
| **workers take over 2 ms to answer a poll** | 13.0 | 827 (642) | 1.29 |
| that, or they use over 65% of the processors | 26.4 | 980 (750) | 1.31 |

We first feared that the poll was too weak a signal. With the goroutine-for-each-connection Tidewater, its median stayed under 0.6 ms for the first 1.5 s of a drain that began with a burst, so we built the
second. But a fan-out that coalesces when it is behind uses what it is given: 76 to 88% of the processors in steady traffic, against 93% in a burst. Their share was
therefore always "busy", and the drain crawled at its floor for nothing. The poll told them apart: 0.5 to 1.2 ms when steady, and 2.5 to 6 in a burst. It also needs nothing new of a worker.

**The aim of 1.15 times the control is missed.** The drain moved almost nothing in the bursts, yet the ratio stayed at 1.3. The likely cause is that
the later burst meets the targets, which have as few cores for each connection as the source had. In steady traffic, clients that never moved went from 19 to 105 ms as their gateways filled to 78%.
Pacing cannot mend that. Two faults that were found afterwards are in all three rows: a publisher over TLS got one message through for each round trip to the backbone, which lengthened
even the controls, and the bench no longer confines a target to 4 cores. So the table ranks the signals by drain time, and says little about stall.

## How long

| operation | gives way for | |
|---|---|---|
| a drain | 5 s, then keeps to 3,300 a second | two bursts; 60,000 still end in 24 s. It was 3,000 when the runs above were made |
| with a deadline | a fifth of it, and catches up at 1.5 times its rate | |
| a move or a rebalance | 2.5 s | one burst |
| automatic balancing | not at all | it has seen already that the load is no burst |

With no deadline the wait is also at most 0.5 ms for each connection. Otherwise a drain of 100 would wait 5 s on any noisy machine, to save 40 ms of CPU.

Each target measures its own workers and tells every source that watches, so several drains give way to one another with no further mechanism. That was not measured.

## The size of a handoff

`--load echo`, with no giving way but in the row that is marked. A freeze runs from the first yield until the target's sockets are awake. CPU is for each move, in all processes.

| workers | in a handoff, and at once | drain, s | freeze p50, ms | moved p99, ms | CPU, µs |
|---|---|---|---|---|---|
| goroutines | 128 and 4 | 2.59 | 21 | 13.6 (5.7) | 506 |
| goroutines | 256 and 8 | 1.93 | 64 | 56.6 (7.7) | 426 |
| goroutines | 256 and 8; agent on 4 threads, longer runs, claims stored every 100 ms | 1.80 | 55 | 49.9 (4.6) | 372 |
| goroutines | 256 and 4; each repaired on one thread | 2.87 | 49 | 43.0 (5.2) | 421 |
| parked | 64 and up to 8, giving way | 2.25 | 14 | 12.7 (6.8) | 389 |
| parked | 128 and up to 12 | 1.77 | 30 | 24.5 (6.5) | 358 |
| parked | 256 and up to 12 | 1.72 | 62 | 64.6 (6.6) | 327 |

The parked rows also have the cheaper repair. We chose 64, and up to 12 while freezes stay within 30 ms. Four times the size saves a sixth of the CPU, and costs five times the stall.

**The aims of 1.2 s and 150 µs are missed.** A freeze grows in step with its size, and threads hardly help: restoring 256 sockets took 19 ms on one thread and 16 on
eleven. The rate stopped near 35,000 a second whatever we ran at once. About half of the agents' time was in repair's system calls, before those were cut. The rest is flat: a tenth at most
each for Go's scheduler, the loop and gRPC, and less for the links and for encoding. We took what was plain, and did not time these apart: a handoff's yields and
adoptions wake each worker once, a worker gets runs of 64, gRPC reuses its goroutines, and tickets reuse their HMAC. One stream to each peer in place of a call for each message is the next thing to try, and was not built.
