# Batch size and pace

## The problem

The baseline moved 48 connections in a handoff, 8 handoffs at a time, whatever the hosts were doing. In a burst that added 10 to 130 ms
to p99, and with TLS and WebSocket in the mix one seed of three failed (287 ms against a control of 116, at `ea0ad868ccf2`). Bystanders
suffered as much as the connections that moved, so the cause was CPU, not the freeze.

All figures are from an otherwise idle 32-core virtual machine, with 60,000 mixed connections. The host steals time from it now and
then, and the control's own p99 ranges from 20 to 60 ms, so compare within a row. Each row is one run.

## Where the time goes

A profile of a drain on a busy machine gave about 750 µs of CPU for each connection: 165 in the source's agent, 205 in the target's, 235 in
the workers, and 150 in the store and the fronts. Repair itself is about 105 µs when run alone. Much of the rest was threads waking one
another. A handoff of 48 spread over 24 listeners sent each of them two messages.

So the target now deals sockets to workers in runs, both agents share a handoff's repair among threads, and claims are stored at most every
25 ms instead of 5.

## Fixed size, no governor (steady traffic)

| connections in a handoff, and handoffs at once | drain | p99, ms | control |
|---|---|---|---|
| 256 and 8 | 2.7 s | 77 | 24 |
| 128 and 8 | 3.1 s | 43 | 24 |
| 64 and 8 | 4.0 s | 40 | 20 |
| 128 and 4 | 4.1 s | 29 | 21 |
| 256 and 2 | 4.9 s | 36 | 21 |

We had guessed that smaller handoffs would mean shorter stalls. At the same rate, 64 and 8 was worse than 128 and 4, and took the
agents 2.5 cores against 1.5. What matters is how many connections are frozen at once, and then that handoffs be few.

A handoff of 110 took 37 ms at the median: 7 to yield, 6 to dump, 2 on the wire, 9 to restore, 8 to adopt and 1 to vote. No step stands out.

## Adaptive

A handoff waits its turn in the workers on both sides, as a client's request does. So its duration is a free probe of how busy the hosts
are. The rate grows while freezes are within a budget, and halves when one is not.

| budget | traffic | drain | p99, ms | control |
|---|---|---|---|---|
| none | steady | 2.6 s | 79 | 20 |
| 20 ms | steady | 10.0 s | 30 | 27 |
| 12 ms | burst | 17.7 s | 51 | 42 |
| 20 ms | burst | 9.4 s | 65 | 54 |
| 40 ms | burst | 4.2 s | 74 | 40 |

We chose 30 ms, with 64 to 192 in a handoff. Stall matters more than drain time, but below that the drain lengthens much and the
stall shortens little. A floor keeps 60,000 within 23 s, however busy the hosts are.

The fixed pace is `baseline` and the parent of `806b9b3`, which made it adaptive. The rows above used variants that read their settings
from a file, and were not kept.

## The scheduler

Go takes a system call that lasts over 20 µs for blocked, and wakes another thread. In the lab a send carries its packet all the way to the
client, so most sends do. The library now makes its reads and writes, which cannot block, without telling the scheduler (`ffd0edd`).
In three alternating pairs, the workers' CPU with no drain fell from 12.3, 12.0 and 9.7 cores to 11.3, 10.0 and 8.8. Expect less with a real network card.

## Against the baseline, after that first round

`relay lab bench --protocols tcp`, alternately, `baseline` and then `e77d0b291115`.

| seed | p99, ms | control | longest | drain, s |
|---|---|---|---|---|
| 11 | 90.1 → 57.2 | 61.6 → 42.9 | 137 → 110 | 6.12 → 5.36 |
| 12 | 69.6 → 51.5 | 33.5 → 29.4 | 111 → 74 | 5.49 → 4.19 |
| 13 | 67.0 → 47.0 | 48.5 → 41.6 | 99 → 96 | 4.97 → 4.25 |

The median p99 is 0.74 of the baseline's.

The first round missed on steady drain time (4.6 s), bystanders (+7 to +23 ms), shedding (1.1 s) and 200,000 connections (71 s, 322 MB).

## The second round

[targets.md](../measurements/targets.md) has the outcome. The settings below were read from a file, by `f9c0d26de408` and `10697b7bbcb6`; `scripts/tune.sh`
in those commits runs one. Each row is one run. The first rows ran on an Intel host with other work on it, the rest on idle AMD hosts, which were slower.

### The profile is flat

`perf` over all cores, for 2 s of a drain of 10,000 a second, in µs of CPU for each connection:

| where | µs | of which |
|---|---:|---|
| agents | 300 | restore 47, dump 33, activate 16, discard 14, gRPC 60, the workers' links 45, the loop 30, Go's scheduler 35 |
| workers, over their control | 230 | the link, adopting and releasing 100, the application's state 35, growing stacks 17 |
| fronts and store | 100 | a gateway's claims, stored and decoded whole |

No function has a tenth. We took what was plain: a run of verdicts now wakes a worker once, an address takes one system call and not two,
and Tidewater copies a message once. With handoffs of 210 in place of 90, the agents' share fell to about 190. We did not time those apart.
[Repair inside the worker](repair-in-worker.md) moved the cost and did not lower it.

### A freeze is mostly waiting

| connections in a handoff | yield, ms | dump | restore, adopt and vote | frozen |
|---:|---:|---:|---:|---:|
| 57 | 5.1 | 3.6 | 11.8 | 22 |
| 111 | 5.2 | 5.1 | 15.3 | 27 |
| 230 | 6.2 | 6.3 | 18.0 | 31 |

Those are medians. A quarter of the connections takes two thirds of the time, so the work is not what takes it. A freeze passes through
some 28 goroutines in turn. The kernel's `schedstat` showed why that is dear here: in 2 s of a drain the agents ran for 9 s and **waited
16 s for a processor**, and the workers ran for 26 s and waited 50, though half the cores were idle over the window. These guests boot with
`sched_vcpu_pack=15`, which by its name packs threads onto few processors. That is our guess at the cause. It is the host's setting, so we
left it, and have no figure without it.

| tried | result |
|---|---|
| the agent at nice -10, with 16 threads | freeze 24.3 ms against 25.4; within the noise |
| time slices of 100 µs for agents, and for workers too | the same waits, and the same freeze |
| 12 sockets to a thread, not 24 | the same freeze |
| `GOGC=400` in the workers | p99 2 ms lower in one run, and no lower in two |

### So time is paid for in stall

Steady traffic, with no governor:

| host | in a handoff, and at once | drain | p99 over its control, ms |
|---|---|---:|---:|
| Intel | 256 and 3 | 3.1 to 3.3 s | 5 to 8 |
| Intel | 256 and 6 | 2.3 to 2.7 s | 19 |
| Intel | 512 and 3 | 2.7 s | 26 |
| AMD | 135 and 8 | 3.9 s | 18 |
| AMD | 200 and 6 | 3.3 and 5.0 s | 21 and 55 |

Nothing reached 2 s, and all that came near it broke the 10 ms. Stall comes first, so we gave up the 2 s.

### Fixed against adaptive, alternately

Both had three handoffs of up to 256 at once. The adaptive one had a budget of 40 ms. Each cell is the drain, then p99 (control) in ms.

| seed | steady, fixed | steady, adaptive | burst, fixed | burst, adaptive |
|---|---|---|---|---|
| 31 | 5.2 s, 64 (55) | 4.8 s, 45 (33) | 6.3 s, **247** (149) | 5.0 s, 86 (56) |
| 32 | 4.1 s, 44 (26) | 3.7 s, 39 (23) | 3.9 s, 81 (60) | 3.9 s, 58 (32) |
| 33 | 3.5 s, 35 (25) | 3.7 s, 35 (23) | 4.0 s, 86 (57) | 4.1 s, 63 (43) |

The host stole four cores' worth of time from the first fixed pair, and that burst **broke the 200 ms**: 2,356 connections missed their yield, and
the fixed pace pressed on. On a quiet host the two cannot be told apart, against their controls. We keep the governor for the hosts that are not quiet.

### What we chose (`db5d9b6`)

- **A drain with no deadline is gentle**: three handoffs of up to 160, within 30 ms. A limit on those frozen at once slows down by itself.
- **A move, a rebalance and a drain with a deadline are brisk**: six of up to 192, within 45 ms, from a high first rate. A hot gateway cannot wait.
- The rate falls in proportion to the overrun. Halving it for a freeze of 31 ms had kept handoffs small, where they cost the most.
- A handoff is put together from pieces of 32. With pieces of 64, one that was meant to take 96 took 57.

Those exact settings lie between the ones above, and were measured only afterwards.

### Memory

The agent's heap was allowed to quadruple between collections. Now it may grow by a half and 32 MB (`aff55d6`). With 60,000
connections the peak fell from 155-193 MB to 122-128 in most runs, and to 170-180 in three of twenty.
