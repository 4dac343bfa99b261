# A cheaper handoff

At 63ae1b46 a move cost about 495 µs of CPU in a drain of 60,000, where the kernel needs 37 in a hot loop. The aims were 200 µs, a freeze of 10 ms (25 at p99), and a drain of 2 s.
Short freezes need small handoffs, and those cost far more for each connection: 743 µs in handoffs of 32. **They now cost about what large ones did. The aims are still missed.**

## On a quiet machine

Each row is one run of `relay lab bench --burst=false`, with windows of 5 or 7 s, on 32 cores. A patch fixed the size of a handoff and how many ran at once, and timed the steps.
Stalls are p99 in ms, with the control's in brackets. **Stolen time decides more than any one change**, and the rows before had more of it.

| | size, at once | drain, s | stall | freeze: p50, p99 | µs a move | agents | store, fronts | stolen, s |
|---|---|--:|---|---|--:|--:|--:|--:|
| before | 32, 8 (under `perf`) | 9.6 | 108 (46) | 28, 81 | 743 | 442 | 107 | 12.8 |
| | 32, 32 | 5.8 | 139 (38) | 63, 149 | 580 | 368 | 59 | 17.6 |
| | 64, 8 | 6.6 | 98 (32) | 39, 98 | 593 | 355 | 64 | 1.3 |
| | 128, 8 | 5.5 | 120 (32) | 64, 145 | 496 | 324 | 42 | 6.2 |
| all changes but the last two below | 32, 8 | 6.1 | 71 (31) | 19, 51 | 568 | 322 | 18 | 6.3 |
| and agents at nice -10 | 32, 8 | 6.2 | 83 (32) | 19, 54 | 541 | 315 | 20 | 8.7 |
| or with time slices of 0.3 ms | 32, 8 | 5.8 | 81 (28) | 18, 47 | 541 | 324 | 17 | 1.3 |
| or with late timers | 32, 8 | 4.6 | 50 (26) | 14, 37 | 537 | 284 | 16 | 0.4 |
| nice -10 | 64, 8 | 4.7 | 62 (26) | 30, 74 | 439 | 267 | 15 | 3.6 |
| and late timers, and 16 sockets a thread | 64, 8 | 3.9 | 47 (25) | 24, 58 | 408 | 255 | 11 | 0.5 |

| mean ms, in handoffs of 64 | yield | dump | send | restore | adopt | vote | decide | wake |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| before | 12.3 | 4.5 | 3.9 | 11.1 | 7.1 | 3.3 | 2.7 | 2.3 |
| the last row | 7.5 | 2.7 | 2.5 | 6.3 | 4.4 | 1.9 | 2.0 | 0.6 |

## What each change gained

They were not timed one by one. Each figure is the part of the profile that only that change touches.

| change | gain | cost |
|---|---|---|
| Overlapping handoffs share a write to the store, for up to 100 ms. The core decides, where the publisher used to write again at once | store and fronts from 64 to 15 µs, and about 14 µs in the agents | fronts learn of a bucket 45 ms later on average, and the source forwards meanwhile |
| A handoff goes to one process on the target. Each port and VIP used to choose the roomiest afresh | 1.0 processes woken for 3.1; adopting took 3.7 ms for 6.7, in handoffs of 32 | |
| Small snapshots share a call, which lasts while messages keep coming | gRPC about a fifth less, against the cost of restoring, on a busy machine | a refused snapshot fails the others in its call |
| One goroutine for a dump or a run of verdicts, which also closes its sockets | closing from 6 to 3 µs | |
| The loop's timers have no channels, and a target ticks every 6 ms for 2 | not measured apart | a target's deadlines may be 4 ms later |
| A socket is suspended once, and the raw sockets are read once for a handoff; a cargo is encoded with its snapshot | 5 system calls fewer, of about 97; one copy of the state fewer in each agent | |
| The agent's timers may be 0.5 ms late | the agents from 324 to 284 µs, in one pair | |
| 16 sockets for a thread, not 64 | restoring 64 took 6.3 ms for 10.0 | |

## What stands between

Serving takes about 9 of the gateways' 19 cores. At 408 µs a move, the other 10 allow 2.4 s if all are kept full, and then every step waits for one.
Nothing is serial: the source's loop is about a third busy. A vote is a few bytes and takes 1 to 2 ms, and a freeze has seven such hops between processes.

| µs, under `perf` | |
|---|---|
| target's agent, 218 | restore 71, prime 39, gRPC 20, scheduler 20, loop 17, activate 17, link 12 |
| source's agent, 140 | dump 28, inspect 23, gRPC 18, link 12, loop 11, GC 11, scheduler 10, discard 10 |

That run had 49 s stolen; without that the two take 255. More than half is work on the socket itself, at five times its cost in a hot loop, and no one function has over 5% of it.
The workers add about 120, which includes serving from three times as many processes while the drain lasts. So 200 would take halving everything.
A flat snapshot could save at most 15 µs, and framing in place of gRPC about 20. Each needs a second format beside the one that 63ae1b46 speaks, so neither was built.
Sockets made before the freeze, and a vote that does not wait for the worker, [were built earlier](cost-of-a-move.md) and gained nothing. [Priming](priming.md) stays: without it a lost segment costs seconds.
Leaving out its second forged ACK, for a socket with nothing queued, passed the suite of repair on one kernel. It could save 3.5 µs, which is not worth relying on more of the kernel's habits.

With the new pace as well, single runs shed 10,000 in 0.60 s, and drained 200,000 through a burst in 12.9 s (7 s stolen). The second is no faster than before, and was not profiled.

## Wrong guesses

- **That the agents wait behind the workers, so priority would shorten each hop.** Neither nice nor short slices changed any step. The wait may be for a halted virtual processor; that was not shown.
- **That the safety checks are the prize.** Both suspensions took 5 µs, the queues 1.8, the guarded closes 3.8, and all of `Inspect` 3.7.
- **That `publishInterval` bounded the writes.** The publisher also wrote again at once if anything had changed during a write. A first try at batching missed that, and saved only a sixth.
- **That a handoff already went to one worker.** It did in the echo load, which has one port.
