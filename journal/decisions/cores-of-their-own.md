# Cores of their own

**The problem.** Of eleven whole runs of CI, three passed. Most failures were of starved processors (T21 to T27).
The slots counted labs but reserved no core, and they knew nothing of the simulation, chaos or another checkout.
The lanes were fixed, so the quiet fleets kept to 16 cores after the other 16 had finished.

## The design

- **One file lock for each core** (`lab/corelock`). A request takes only cores in its own affinity mask, and takes them all at once or not at all, so nothing deadlocks.
  It leaves a locked file in a queue, and no later request takes a core that an earlier one waits for. So a big request cannot starve, and people with separate masks never wait for each other.
- **A process for each fleet test** (`lab/suite`), started under `taskset`. That confines the test's clients and every program that it starts, with no change to the lab.
  The widest tests go first, and then the longest, by `lab/suite/times.txt`.
- **Work under a hold gets a directory of locks of its own.** So a test's labs share out that test's cores by the same code, and nothing waits for itself.
- **`.ci/run` starts every stage at once,** after the quick checks, and the queue does the rest. The same script serves a machine of two cores.

## How many cores

Each test ran once, confined, on nine cores of a host whose other cores were busy.

| tests | cores each | passed | seconds in all | the longest |
|---|--:|--:|--:|--:|
| the quiet fleets | 1 | 414 of 415 | 9,900 | 556 |
| chaos, the bench, scale, floods, full links and forty fronts | 4 | 26 of 26 | 1,150 | 172 |

The one failure was the roll of forty fronts, where a front's drain gave up with "the store changed meanwhile". That is Relay's fault and is not mended here. The test has four cores, since it has ten times the daemons.
We had guessed that one core would fail many tests. A lab still gets two: one core hides races between threads, a daemon that loads its eBPF fills it for a second, and there is time to spare.

| work | core-seconds | from |
|---|--:|---|
| the quiet fleets | 19,800 | the times on one core, for two |
| the loaded fleets | 4,600 | measured |
| the guests | 10,000 | about 200 s for each of three fleets, and the 630 s of [an earlier run](faster-ci.md) for the suites, on eight cores |
| unit tests, the race detector and the oldest Go | 9,000 | estimated from that run |
| mutations, fuzzers and the simulation | 4,000 | estimated |

That is 25 minutes of 32 cores. With the quick checks before it, we expect a whole run to take under 30. It had not been run whole when this was written.

## What lost

| option | why not |
|---|---|
| lock the cores one by one, in order, and block on each | A request cannot know which core will be free first. One that keeps what it has while it waits can deadlock with another mask |
| a turnstile lock in place of the queue | `flock` is not fair: a runner that lets go and asks again at once can overtake a waiter for ever. One turnstile would also make separate masks wait for each other |
| pin only the lab's daemons, inside one process for each package | The clients are in the test's process, and so are the commands that it starts. They would roam over other tests' cores |
| two phases, suites and then fleets | Cores stand idle at the end of the first. The queue gives nearly the same order with no barrier |
