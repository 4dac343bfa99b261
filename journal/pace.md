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

## Against the baseline

`relay lab bench --protocols tcp`, alternately, `baseline` and then `e77d0b291115`.

| seed | p99, ms | control | longest | drain, s |
|---|---|---|---|---|
| 11 | 90.1 → 57.2 | 61.6 → 42.9 | 137 → 110 | 6.12 → 5.36 |
| 12 | 69.6 → 51.5 | 33.5 → 29.4 | 111 → 74 | 5.49 → 4.19 |
| 13 | 67.0 → 47.0 | 48.5 → 41.6 | 99 → 96 | 4.97 → 4.25 |

The median p99 is 0.74 of the baseline's.

## Against our targets

Mixed protocols. The first four rows and the memory are at `97a8a4c0aa93`, the others at `754e26f21de7`. Only the burst has had three seeds.

| case | target | measured | |
|---|---|---|---|
| through a burst | p99 within 25 ms of the control | +5.7, +24.6, +11.4; drains of 8.7, 6.2 and 5.6 s | met, barely |
| steady | 2 s, and within 10 ms | 4.6 s; +7.8 | **time missed** |
| both | none over 200 ms, no client timeout | longest 119 ms; none | met |
| bystanders on the targets | within 5 ms | +6.5 steady; +8 to +23 in a burst | **missed** |
| shedding 10,000 | 0.5 s | 1.1 s, with p99 at its control | **missed** |
| 200,000 on a gateway | 1.25 times the time for each | 71 s, at the governor's floor; p99 112 against 147 | **missed** |
| the agent's memory | 200 MB | 150 to 167 MB; 322 MB at 200,000 | met at 60,000 |

With 40% more traffic (`--rate 2800`, about what the bench began with), one run at `4c30fcc57e77` drained in 5.4 s, with a p99 of 77 against 74.

Two seconds would take some 20 idle cores at today's cost, and this machine has 17 under the load. So the cost has to fall first. The next
things to try are repair inside the worker, which saves passing each socket twice, and reading fewer of the 35 socket options.
At 200,000 the machine is busy enough that every freeze is over budget with nothing moving; the budget should probably be relative to that.
