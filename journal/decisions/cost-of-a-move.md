# The cost and the rate of a move

**The problem.** A move cost 390 to 530 µs of CPU against an aim of 150, and a drain stopped near 35,000 a second whatever ran at once.
[The profile was flat](giving-way.md), so we timed the steps of each handoff instead, and built every candidate that was left.

| 32 idle cores; median (range) of three | before | after | aim |
|---|---|---|---|
| CPU for an idle move, µs | 393 (370-412) | 270 (261-333) | 150: **missed** |
| for a Tidewater move, with its serving, µs | 702 (689-806) | 481 (460-518) | 300: **missed** |
| draining 60,000 echo connections, s | 1.54 (1.51-1.54) | 1.35 (1.18-1.40) | 1.2: **missed** |
| its p99 over the control, ms | 4.0 (3.5-6.0) | 9.8 (7.6-10.4) | 10: met in two runs of three |
| shedding 10,000 of 60,000 Tidewater clients, s | 1.51 (1.20-1.81) | 0.83 (0.69-0.83) | 0.5: **missed** |
| its p99, ms, with controls of 21 to 30 | 47 (45-82) | 72 (62-73) | |
| draining 200,000 at 67,000 messages a second, s | 8.34 (8.31-8.36) | 5.39 (4.74-6.22) | |
| that for each connection, over 60,000's | 1.62 | 1.20 | 1.25: met by the median |
| the agent's memory there, MB | 173 | 183 (182-187) | 200: met |

The first two rows are alternating runs from before [the workers were given fewer threads](wake-ups.md), with up to 16 and 8 handoffs at once. The others are `503accf`
against the pace of `47bd394`. Their runs of 200,000 alternated. Those of 60,000 did not, and each alternated with a build between the two.

    relay lab bench --load idle --round 4s --window 4s
    relay lab bench --burst=false --connections 30000 --workers 8 --busy 0 --round 4s --window 4s
    relay lab bench --load echo --round 2s --window 2s
    relay lab bench --burst=false --move 10000 --round 2s --window 2s
    relay lab bench --load idle --connections 200000 --round 3s --window 3s

The bench takes the control's CPU off the drain's. But the targets have three times as many workers, each of which then wakes for fewer messages, and that was counted
as moving: 208 to 313 µs in the targets' workers with a message a second, against 67 to 78 with one in four seconds. `--load idle` is there to keep most of it out.

## What was serial

No lock and no loop: the source's loop took 13 µs for each connection, which would allow 77,000 a second. A handoff is a chain of steps, and each waits for a thread to be run.
These are medians in ms, of single runs with 30,000 idle connections on 8 shared cores, in handoffs of about 52.

| | offer and admit | yield | dump | send | restore | adopt | vote | decision | activate |
|---|---|---|---|---|---|---|---|---|---|
| before | 3.2 | 6.0 | 1.7 | 1.6 | 2.9 | 2.1 | 1.5 | 2.0 | 0.7 |
| shared calls | 2.7 | 5.3 | 1.5 | 1.7 | 2.3 | 1.8 | 1.1 | 2.0 | 0.8 |
| and one worker | 2.3 | 2.9 | 0.9 | 1.3 | 2.0 | 1.4 | 0.9 | 1.5 | 0.7 |

A vote is a few bytes, and takes a millisecond with a fifth of the processors idle. [Our guess at the cause](pace.md) is unchanged. So the rate is the number frozen at once over 15 to 20 ms, and
more at once makes each step longer. The old way of giving way also took the drain's own handoffs for a burst, and stopped an idle drain for a fifth of its time.

## Kept

We did not time these apart on an idle machine.

- **One worker for a bucket** (`259f4b8`, `a9e4d8f`), which finishes [the trial](one-worker-for-a-bucket.md). The gate puts a mix of the bucket in the packet's hash. At each `Hello` the agent counts the port's
  listeners and attaches seven instructions of classic BPF. A drain sorts buckets by the worker that really has them, so a restart or a wrong count costs only time. A new
  listener removes the program, so it gets clients with no agent. The price is less even workers, and that an application cannot have a reuseport program of its own.
  Sorting alone could not help: the kernel put a bucket's 15 connections in nearly all of 8 workers.
- **Small messages share a call** (`20ce491`). A stream that lasted would have needed receipts of its own, to notice a cut. One that ends after 25 ms has its answer for that. A Prepare still goes alone.
- **A worker's messages reach the loop together** (`04853e5`).
- **Handoffs of 128, ten at once, to one worker.** Six of 128 had the freeze and the rate of twelve of 64. Sixteen made the echo p99 25 to 29 ms, against 17 to 35.
- **A move accepts freezes of 60 ms** (`47bd394`). With 30 it took 1.18 s (1.10-3.42), at a p99 of 46 ms. This buys time with stall, and makes nothing cheaper.
- **Holdings are compared in order** (`604c622`): 0.7 ms for 4,096 buckets, where a map took 2.5.

Two mistakes on the way. At first a handoff never mixed workers, so a small drain's empty buckets went by themselves, and a crash test that needs one handoff failed.
And giving a whole handoff to the roomiest worker made an old fault plain: a stopped worker never fills, so it was offered every one (`83c29b8`).

## Built and taken back

Medians (ranges) of four runs in turn, with 15,000 idle connections on 7 shared cores. None can be told from the noise, but that the spare sockets cost more.

| | CPU for a move, µs | drain, s | freeze, ms |
|---|---|---|---|
| none of them | 217 (216-232) | 0.91 (0.84-0.98) | 17.8 |
| one message on a link for a run of sockets, `c75cfdd` | 232 (220-254) | 1.00 (0.81-1.18) | 19.6 |
| the target's sockets made beforehand, `ea057ce` | 259 (241-278) | 1.06 (0.92-1.26) | 19.6 |
| no round trip to the target's worker before the vote, `b4a0937` | 228 (181-252) | 0.88 (0.65-1.00) | not timed |
| fewer goroutines: links written in place, repair on one thread, `9ef5d25` | 229 (224-230) | 0.95 (0.90-1.05) | 19.0 |

The last two would also have cost a promise. The vote could at best save the adoption's 2.3 ms. Reading the state of 64 sockets through `sock_diag` in two
system calls (`aa01b6a`) took 78 to 99 µs, against 77 for the 192 calls that it would replace. A BPF iterator was not built. Timers that may be 1 ms late in the agent
changed nothing (206 µs against 200), and two threads for it made a drain slower (0.97 and 1.04 s, against 0.87 and 0.62).

## What bounds it

In one profile of an idle drain, which the bench priced at 207 µs, about 70 were work on the socket itself, mostly in the kernel: 23 to restore it, 10 to inspect and dump it, 14 to end it, 5 to activate it, 5 to
poll it, and the rest to pass it between processes. Encoding took about 15, the store and the fronts 23, and Go's scheduler 20. On the 32-core machine the agents alone take about 180 µs, where on 8 cores of
another they took 125. We did not find out why. Getting to 150 would take the kernel's help, or [leaving sockets unprimed](priming.md) and much else besides.
