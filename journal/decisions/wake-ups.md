# Wake-ups, and what a burst is

**The problem.** After [parking and the split feed](fanout.md), a delivery still cost the gateways 65 µs, 3.6 times the floor, and a burst overloaded them with no drain running.
The profile was flat. Yet on a machine that other work kept busy, one worker with 7,500 connections spent only 21 µs, and 70% of that in the kernel's network path.
So the rest was something that a *quiet* machine adds.

## Counting switches

A profile of time spreads this cost over the scheduler, futexes, timers and `finish_task_switch`. A profile of context switches (`perf record -e context-switches -g`) names it.
These are a second's, in steady traffic, for two full workers and six nearly empty ones. The first two changes below were already in, and the machine was shared:

| who slept | the source's 2 workers | the targets' 6 |
|---|---:|---:|
| the runtime's monitor thread, for 20 µs at a time | 5,200 | 13,800 |
| a thread that was woken for a goroutine, and found little or nothing | 3,500 | 7,200 |
| the network poller | 1,300 | 5,500 |

In these virtual machines each is an exit to the hypervisor. There were four changes:

| change | what it removes |
|---|---|
| A parked socket leaves the runtime's poller | A TLS handshake had put it there for good, so each packet woke a thread that had nobody to tell |
| The runtime watches a one-shot bell, not our epoll; and `ListenConfig.Gather` | While input "gathered", each packet still woke the runtime's poller |
| Timers may be 2 ms late | Most of the monitor's sleeps |
| `GOMAXPROCS` follows the load | With one thread there is nobody to wake |

The last two are `relay.SaveWakeups`. They affect the whole process, so the library does not do them unasked.

## Measured

`relay lab bench --seed 81..83`, alternately, on a 32-core virtual machine that ran nothing else. Stalls are p99 in ms, with the control's in brackets. "Stolen" is how many seconds its
processors waited for the host's in that run. **It decides more than any change here**, so compare rows with like figures.

| | CPU for a delivery, µs | stall | stolen | drain, s |
|---|---|---|---|---|
| before (`30c40a6`), cores pinned | 65, 66, 65 | 331 (360), 522 (499), 847 (340) | 23, 119, 9 | 16, 17, 14 |
| only `GOMAXPROCS` (`a15337d`) | 61, 60, 62 | 362 (478), 383 (324), 412 (287) | 45, 15, 10 | 10, 12, 12 |
| before, `--shared-cores` | 67, 65, 69 | 704 (776), 314 (222), 820 (461) | 95, 4, 42 | 11, 7, 13 |
| all four (`ef7819f`) | 50, 46, 45 | 295 (198), 133 (109), 142 (97) | 17, 1, 1 | 6, 4, 5 |

The last pair is a ratio of 0.70 for CPU and 0.20 for the median stall. Fewer wake-ups also seem to mean less stolen time, since a processor that never halts need not be scheduled again.
The other three changes were not measured apart: the shared machine was too noisy to tell them from one another.

**What it costs.** A request may wait 4 ms to be read, and 2 ms more for a late timer. A worker at rest wakes ten times a second to look at its load. When a burst begins, a thread is added every 10 ms.
A process that is starved of processors looks idle by its CPU time, and would have kept to one thread; so a late wake-up doubles the estimate. That case was reasoned, not measured.

**What went wrong.** The bell nests one epoll deeper, and Linux then allows 100 registrations of one socket, not 500. We had never removed a socket from the epoll, so one that
moved back and forth on a host was closed after 100 moves. A test caught it before it landed. The limit is our inference: we saw the closes, and that removing the entries ended them. If it is right, the old code had the same fault at 500.

**What bounds it now.** With 15,000 connections at a burst's rate, on a shared machine, a worker spends 71% of its time in system calls, and 62% in `sendto`, where the lab has it do the work of the router, the client's TCP, a front and the gate.
A burst takes 12 to 13 cores for the source, 3 for the other gateways, 7 for the clients and 1.5 for the backbone.

## What a burst is

[Giving way](giving-way.md) went by how long workers took to answer a poll. Once they were no longer overloaded they answered at once, and a drain moved 5,000 connections a second through a burst,
which cost 23 to 97 ms at p99. On an idle gateway its own handoffs tripped the signal for a fifth of the time. And on a slow machine it took steady traffic for a burst, which is the likely cause of the
[41 s drain](../measurements/targets-2.md).

Waiting helps only if the load will pass. So the signal is now the gate's count of packets for each connection, against its median over the last 11 s. That needs no threshold in milliseconds,
and it removed the polls, a call between agents and the choice of targets by how busy they are. The polls are in `571f757`.

| | moved in the first burst's last second | stall | stolen | drain, s |
|---|---|---|---|---|
| polls (`571f757`) | 54, 132, 150 | 849 (249), 643 (610), 546 (403) | 132, 367, 62 | 13, 17, 11 |
| traffic (`d0d30e2`) | 0, 0, 0 | 823 (593), 402 (322), 96 (104) | 243, 157, 3 | 9, 12, 8 |

That host was very noisy, which overloaded the workers and so let the polls work. Only the last run is quiet, and it is the first in which the drain's p99 was no worse than its control's.

A burst on a target alone is no longer waited out. It lengthens freezes, and the drain then runs fewer at once. A step up in traffic counts as a burst for six seconds.

## On another machine

Two runs of `45c49b6`, seeds 101 and 102, on an idle 32-core Intel machine that lost 0.1 s to its host: 38 (30) and 57 (35) ms, in drains of 3.4 and 3.5 s. A delivery cost 34 and 32 µs, which was 2.5 and 2.75 times the floor there.
