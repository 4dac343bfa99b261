# One worker for each bucket

The kernel spreads a bucket's connections over all of a port's workers, so a handoff wakes every one of them and waits for the slowest.

The trial (23c277c, reverted by the next commit) has the gate put the bucket in the packet's hash, and the listeners choose by it with three instructions of classic BPF.
The drain then makes each handoff out of one worker's buckets, and the target gives all of it to one worker, where it gave 24 sockets to each.

Both were built on d0c440d, and run in turn three times on an idle 32-core machine: `relay lab bench --load echo --window 5s --workers 8`, with 60,000 connections.

| median (range) | across all workers | one worker |
|---|---|---|
| CPU for a move, µs | 470 (463-521) | 385 (374-394) |
| of which the source's agent | 96 | 86 |
| the targets' agents | 154 | 143 |
| the targets' workers | 210 | 174 |
| stall p99, ms | 26 (16-28) | 14 (13-17) |
| its control | 8.8 | 7.4 |
| time to empty, s | 2.9 (2.9-3.5) | 2.9 (2.9-3.1) |

So it saves 18% of the CPU and does not shorten the drain. About half of the saving is on the targets, and may come from their longer runs alone; we did not measure those apart.

It is worth finishing, but is not fit to keep as it is. It assumes eight workers, whose places in the kernel's list change whenever one restarts. The agent would have to own the
program and a map of listeners, and plan by the worker that really has each bucket. A gateway whose buckets all share their low bits, as a new fleet's can, used only half of its workers.
