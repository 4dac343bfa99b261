# Smaller handoffs, and shorter batches

**The problem.** A steady drain of 60,000 became twice as quick as 63ae1b46's, but in one quiet pair its p99 stall was 70 ms against 51. A freeze took 34 ms, and 72 at p99, where the aims are 10 and 25.

**Nothing was changed.** [smaller-handoffs.patch](../patches/smaller-handoffs.patch) halves the freeze and takes 5 to 25 ms off the steady p99. It costs a drain 1 to 3 s, and a move a third more CPU.
Many fleet tests depend on the pace, and there was no time left to run them on it: 71 passed and none failed before a timeout. `TestConnectionsWithMuchStateMoveFewAtATime` expects handoffs of 128, and must change with it.

## Each change alone

Each row is one run on 32 cores, with seed 3001 and windows of 7 s. [smaller-handoffs-settings.patch](../patches/smaller-handoffs-settings.patch) makes each a setting, on d0f944af.
The batches are Tidewater's `Gather` and the message router's. The two runs of the patch differ by 17 ms and 1.6 s, so trust the freezes more than the stalls.

| | change | drain, s | p99 (control), ms | freeze p50, p99 | µs a move | µs a delivery | stolen, s |
|---|---|--:|---|---|--:|--:|--:|
| | 63ae1b46 | 12.4 | 84 (33) | | 712 | 55.4 | 23.5 |
| a | none | 5.0 | 75 (34) | 33, 78 | 472 | 47.8 | 17.4 |
| b | a, with batches of 4 and 5 ms, for 10 and 10 | 4.8 | 67 (30) | 34, 78 | 440 | 50.7 | 7.9 |
| c | b, with handoffs of 64 and a budget of 20 ms | 4.6 | 49 (28) | 19, 46 | 455 | 49.4 | 0.2 |
| | b, with 32 and 12 ms | 6.2 | 38 (24) | 13, 31 | 622 | 49.6 | 0.5 |
| | c, with batches of 1 and 5 ms | 4.5 | 58 (28) | 19, 47 | 479 | 54.1 | 0.3 |
| | c, with batches of 1 and 2 ms | 5.6 | 42 (22) | 20, 44 | 544 | 55.1 | 0.4 |
| | c, with ballast against collections: 1 GB in agents, 500 MB in workers | 6.5 | 145 (27) | 19, 47 | 689 | 49.1 | 0.2 |
| | c, with every worker thread always | 5.5 | 67 (23) | 19, 43 | 576 | 53.7 | 0.4 |
| | c, with writers that yield, and workers' timers 0.2 ms late for 2 | 5.1 | 44 (28) | 20, 44 | 449 | 56.2 | 0.1 |
| | c, with 8 sockets a thread for 16 | 4.9 | 45 (26) | 19, 41 | 490 | 52.2 | 1.8 |
| d | **the patch**: b, with 48, 15 ms and 8 a thread | 4.4 | 44 (25) | 15, 36 | 521 | 49.7 | 0.4 |
| | d again | 6.0 | 61 (30) | 15, 38 | 565 | 52.4 | 0.9 |
| | d, with 4 a thread | 3.8 | 46 (26) | 15, 37 | 454 | 48.9 | 0.2 |
| | d, with writers that yield | 4.0 | 44 (25) | 15, 36 | 476 | 48.6 | 0.3 |
| | b, with 32, 11 ms and 4 a thread | 5.1 | 59 (26) | 11, 30 | 549 | 48.6 | 0.3 |

| d through bursts, with batches of | drain, s | p99 (control), ms | p99.9 | µs a delivery | stolen, s |
|---|--:|---|--:|--:|--:|
| 10 and 10 ms | 4.0 | 54 (64) | 58 | 44.1 | 0.2 |
| 4 and 5 | 4.9 | 70 (74) | 97 | 46.2 | 0.3 |
| 1 and 5 | 5.9 | 133 (54) | 152 | 52.3 | 8.7 |

So the long batches cost about 5 ms in steady traffic, and seem to give more back in a burst. Try the patch's two lines in `server/` first.

## What stands between

- **The freeze** is about 0.3 ms for each connection of a handoff, at any size, while four or five run at once. So 10 ms needs handoffs of under 30, which take twice the time. No setting nears both that and 2 s.
- **200,000 connections** were profiled once, with the settings of c and two bursts in every 10 s. They took 11.8 s, with a p99 of 87 ms (48), at about 19,000 a second.
  Tidewater had 11.8 cores and Relay's daemons 5.6, where the gateways have 19. So it is bound by CPU. At 400 µs a move, 6 s needs 13 cores for moving alone, with no pause for a burst.
  Of the daemons' time, restoring took 26% (priming 7), dumping 7%, hearing workers 7% and collections 5%. Nothing stood out that 60,000 does not show.

## Wrong guesses

- **That collections make the freeze's tail.** With ballast it was the same, and the stall three times as long. Faults on fresh pages may be why; that was not shown.
- **That the stall follows the freeze all the way down.** With freezes of 11 ms, the busy clients' p99 was 36 ms and the others' 59. Something after the freeze delays a few in some runs. It was not traced.

## Earlier steady runs

Seeds 2051 to 2053, in turn. b7253875 took 5.9, 4.6 and 2.7 s, with p99s of 78 (51), 72 (40) and 65 (38) ms, and 38, 9.5 and 0.5 s stolen.
63ae1b46 took 15.2, 12.6 and 6.4 s, with 115 (55), 73 (42) and 54 (34) ms, and 75, 29 and 6.4 s stolen.
