# The work on speed, against its targets

**No row is met whole.** Nine drains at once now keep the 200 ms, and a quiet move is a third cheaper. A plain drain takes 1.8 s longer than in `6ddb613d`, for [its trials](../decisions/verdicts-and-trials.md).

Each row ran on one machine of 32 cores, three times for each build in turn, on seeds that nothing was tuned on. The rows had different machines. [The manual](../../docs/measurements.md) has the commands. Stalls are p99 in ms, with the control's in brackets.

| | `6ddb613d` | now | the target | |
|---|---|---|---|---|
| 1. Nine of 48, warned in a burst | 145 (84), 245 (71), 886 (165) | 131 (138), 132 (93), 189 (144) | under 200, and within 30 of the control | the first holds; two runs miss the second, by 9 and 14 |
| 2. A million on 15 s of notice | not run | [39%, in one run on separate machines](a-million-on-separate-machines.md) | all, in 11 s | missed |
| 3. 200,000 that must hurry | not run | [6.0 s at best, in one run of an early form](nine-of-48.md#one-large-gateway) | 4 s | missed |
| 4. 60,000 through bursts | 277 (141), 62 (78), 93 (81) | 110 (125), 107 (106), 121 (133) | within 15 of the control | held there; two of three runs missed it on a machine that was losing its processors |
| 5. Quiet echo clients moved in a second, over the first three | 37,000, 45,000, 49,000 | 65,000, 72,000, 65,000 | 150,000 | missed |
| of 240,000 on 5 s of notice, left behind | 56,464, 14,236, 367 | none | | |
| CPU for a quiet move, µs | 305, 254, 253 | 175, 167, 176 | | |
| CPU for a move of the usual clients, µs | 364, 382, 417 | 323, 329, 326 | 140 | missed |
| that drain's time, s | 3.2, 3.1, 3.3 | 5.0, 5.1, 4.9 | | worse |
| that drain's stall | 52 (42), 43 (34), 39 (32) | 39 (32), 43 (37), 43 (32) | | |

Seconds stolen, in the control and the drain together, were 7.7, 2.6 and 8.1 for `6ddb613d` in row 1, and 23, 1.5 and 26 for ours. Two of our controls there are high for that reason, which flatters the difference. Every other run had under 4.

**Serving may have become dearer.** In row 4 a delivery took 48.8, 46.0 and 48.8 µs, against 48.0, 44.5 and 45.4, and two of our three controls were worse by 28 and 51 ms. We did not trace that.

**The million on one machine did not run.** Two tries of `178e3eab` were stopped after 400 s, and our script printed nothing until its end. So we do not know which step they were in.

## What stands in the way

| row | | where it is measured |
|---|---|---|
| 1 | Six sevenths of the agents' time is fixed for each pair of a source and a target, and all nine make their first move in the burst | [nine of 48](nine-of-48.md) |
| 2 | The source's processors, and a third of its agent is the collector | [the million](a-million-on-separate-machines.md) |
| 3, 5 and CPU | The targets spend 120 to 145 µs on a quiet move, most of it in the kernel. The source's loop is idle for half of the time | [the loop](../decisions/the-sources-loop.md), [the workers](../decisions/the-workers-share-of-a-dense-drain.md) |
