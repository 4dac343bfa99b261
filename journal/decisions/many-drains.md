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
