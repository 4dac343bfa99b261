# Many drains, with no leader

**The problem.** Each drain took 16 targets at random, and filled the lightest as if it were alone. With 30 of 90 at once, the fullest target ended with 2.15 times the mean. The aim is 1.1.

**The choice.** Every source knows who is draining, from the store and from its command's other names. It puts the targets in a ring by a hash, and takes a run of it, evenly spaced from the others' runs (`placement.Share`).
So it also knows how many sources have each of its targets, and counts each batch that many times. An empty target is then filled once, and not once by each.

These are the worst of three seeds in `TestDrainsWithNoLeaderFillAFleetEvenly`, which is a model of the plan and no fleet. Loads differ by up to 10%, and nobody sees another's moves.

| targets for each source | 84 of 500 | 167 | 84, each missing about 2 of the others | 167, missing 4 |
|---|---|---|---|---|
| 16 | 1.04 | 1.03 | 1.22 | 1.14 |
| 32 | 1.03 | 1.03 | 1.09 | 1.08 |
| **48** | 1.02 | 1.04 | 1.06 | 1.07 |
| 64 | 1.03 | 1.04 | 1.05 | 1.06 |

We had guessed that 16 would do, since a source more or less shifts each run only a little. But it shifts it by five targets, a third of the run. A drain that is alone still takes 16.

| lost, by reading | why |
|---|---|
| probe all the targets | 35,000 TLS handshakes in the first second, against 4,000 |
| the command plans, and passes `--to` | Separate commands need the other way as well, and a planned target can die |
| mark all, wait, and then begin | One slow agent would use up the others' notice. Each is told the others' names instead, which has the same effect |

**Commands that are not quite together.** A small drain is over before a warning 0.5 s later. So one with time to spare waits until none has begun for 0.5 s, and for at most 2 s or a seventh of its deadline.
At first that was 0.2 s. Four of twelve gateways, with 500 idle connections each and a command each; one run in each row:

| wait | commands apart | moves each | fullest, over the mean | the last command took |
|---|---|--:|--:|--:|
| 0.2 s | 0.4 s | 1.14 | 1.04 | 0.45 s |
| 0.5 s | 0.4 s | 1.00 | 1.05 | 0.84 s |
| 0.5 s | 0.7 s | 1.14 | 1.03 | 0.75 s |

No wait covers every spacing, and each makes a small drain that is alone so much later. A target that refuses because it has been warned since no longer makes its sources give up their shares.

## After a target has failed

With 84 of 500 warned, [the fullest survivor had up to 1.23 times the mean of buckets](../measurements/five-hundred-on-separate-machines.md), where the model above says 1.07. That model has no failures.
A source that any target had failed gave up its run of the ring, and took 16 at random, with no count of who else had them. Several then filled the same light target, each as if it were alone.
It now keeps to the ring, without the targets that have failed it. These are the worst of three seeds in a model of eight rounds, by buckets, and no fleet:

| probes unanswered | targets that fail a round | 16 at random | the same run | **the ring without the failed** |
|--:|--:|--:|--:|--:|
| 0 | 0 | 1.02 | 1.02 | 1.02 |
| 4% | 5% | 1.12 | 1.03 | 1.03 |
| 4% | 30% | 1.28 | 1.04 | 1.05 |
| 40% | 0 | 1.13 | 1.13 | 1.13 |
| 40% | 30% | 1.30 | 1.10 | 1.10 |

The same run does as well, but would keep a drain at targets that are broken. **With 40% of probes unanswered it still misses 1.1,** as in the run in which the store's leader died. A source could hold back the shares of the silent, but it has a deadline.
`TestDrainsThatTargetsHaveFailedStillFillTheFleetEvenly` runs the drain's own code: 1.29 before, and 1.04 now.
