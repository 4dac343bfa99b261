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

## When few targets answer

`BenchmarkWarningASixth` has real agents drain a sixth of a fleet in one process, on four cores. With 128 gateways the fullest survivor had 1.02 times the mean of buckets. With 256, which overload those cores, it had 1.90.
We printed each round. Some sources had heard from only 1 to 5 of their 48 targets within the second of grace, and gave those everything. The model's worst case, of 40% unanswered, was far too kind.

A source that hears from under three quarters of its targets now gives them only their part, and asks again in the next round. It does so three times at most, and not if its work and 2 s would outlast its deadline.
So a full gateway on 15 s notice still fills whoever answers.
Our first rule left out a source that had heard from nobody, and so asks 16 at random. That gave 1.83 and 1.02. With it, three runs gave 1.03, 1.05 and 1.05, and took 8 to 15 s. A second run of the old code gave 1.44, and those two took 11 s. 500 gateways were not run.

## Two seconds of planning

With 84 of 500 real gateways warned, at 6ddb613d, each drain planned for 1.7 to 2.1 s, where one of 12 takes 0.2 s. These parts are read from the CPU that each process used in each 0.2 s, so they are rough:

| | s | since |
|---|--:|---|
| the command reads the members | 0.2 | |
| the store takes 84 modes, and tells 500 agents of each | 0.35 | [the door gathers that burst](a-store-for-thousands.md) |
| the wait until no new drain has been seen for 0.5 s | 0.9 | the gap falls with the work, to 0.2 s from 10,000 connections on |
| 48 probes, each with new TLS connections | 0.3 | they are made during the wait, and stand unless another host is warned |
| the store takes the intents | 0.3 | |

The wait is for a small drain, which would be over before the next warning. A long one sends little anywhere in 0.3 s. The gain, which should be about 0.5 s, was not measured on machines.
