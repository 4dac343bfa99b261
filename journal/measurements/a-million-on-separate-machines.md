# A million on one gateway, with the source, the targets and the clients apart

**The question.** On one machine of 32 cores, a quarter of a million connections move in 15 s, and the clients, the source and the targets take each other's cores. What can a source do when nothing else touches its processors, and which side is then the limit?
One machine cannot say, since the three together need more than it has.

**The source is the limit. In 15 s it moved 12% before [the work on its agent](../decisions/the-sources-loop.md), and 39% after. All of them take 29 s, and the goal was 11.** The targets were 87% idle.

## What ran

Nine virtual machines on Linux 7.3, 2 ms apart: the source, five targets and two clients with a front each, all of 8 cores, and one of 4 for the store. Their links had an MTU of 9,000.
There were 32,768 buckets, 56 workers on the source and 14 on each target. A million clients (TCP, TLS and WebSocket in thirds, half on IPv6) followed no topic and sent a `PING` every two minutes, and 30 more sent one every 10 ms.
The scripts were those of [the manual](../../docs/lab/machines.md#millions-of-connections), but the source kept its power, and ran `relay drain --deadline 15s` again until it was empty.

Before any drain, 3.2 of the source's 8 cores were taken: 1.6 by serving, 0.8 by a tunnel in user space, and 0.6 by the host's own watcher. **Each column is a single run,** on the same machines, and all but the first had a profiler in the agent.
`6ddb613d` is missing: its workers did not start, most likely for want of a flag that the scripts pass.

## The table

| | `178e3eab` | `11838fce` | `006a64b2` | `813843af` | the limit |
|---|--:|--:|--:|--:|--:|
| what it adds | | a smaller ledger, a cheap inventory | less garbage in the list of sockets, the heap's bound | no garbage in that list, four readers, larger handoffs | |
| **moved in the first 15 s** | **115,517** | 280,622 | 280,205 | **393,667** | all |
| the first had left, s | under 1.7 | under 1.6 | 0.6 | 0.8 | |
| half had, s | 42 | 23 | 23 | 18 | |
| nine tenths had, s | 57 | 36 | 34 | 27 | |
| all had, s | over 59 | 38 | 36 | 29 | 2.1 |
| the command had exited 0, s | | 39.5 | 37.6 | **29.3** | |
| the source's agent, µs for a move in the first 15 s | 320 | 120 | 105 | 67 | 5 |

The long tail, from nine tenths to the last, is 2 s. There is one source, so the shares are of its connections.

**The limit.** The prototype spends 10 µs of the source on a move, in its agent and its worker together and with no application, so a million take 2.1 s of the 4.8 idle cores. It spends about 60 on a target, with a real application, which is 1.5 s of their 40.
The source also sends about 500 MB. We did not measure how fast the tunnel could carry that.

| `813843af`, in the first 15 s: % of a machine | computing | soft interrupts and the tunnel | on disk | stolen | idle |
|---|--:|--:|--:|--:|--:|
| the source | 54 | 18 | 0 | 1 | 26 |
| a target | 9 | 4 | 0 | 2 | 87 |
| the store | 5 | 2 | 1 | 2 | 93 |
| a front, with its clients | 17 | 13 | 0 | 12 | 58 |

Of the source's agent, the collector had 35%, the loop 20%, reading sockets 9% and the kernel's list of them 6%. Its peak was 1.3 GB. The workers took 0.9 cores more than before the drain.
**The idle quarter waits for the pace.** Only five handoffs ran at once, since their freezes, 45 ms in the mean, had met the budget of 50.

| `813843af`, single requests, ms | typical | slowest 1% | slowest 0.1% | worst |
|---|--:|--:|--:|--:|
| a freeze (by the histogram's bounds) | under 30 | 100 to 150 | 250 to 350 | under 500 |
| a moved client's stall, on the two client machines | 4; 3 | 36; 24 | 59; 75 | 351; 119 |
| a busy client's | 78; 102 | | | 86; 133 |

That run's control was worse than its drain, at 66 and 137 ms for the slowest 1%, on machines that were losing their processors. The other runs' controls had 12 to 28.
With `178e3eab` the worst stall was 1.6 s, in seconds in which the agent moved nothing.

**Why the last were last.** They waited their turn. The rate rises as the gateway empties, from 10,000 a second to 55,000, because the ledger, the serving and the tunnel all shrink.

## A wrong guess

After the second run we moved the million back, restarted the agent on `744de595`, and drained it again. **It moved 671,352 in 15 s,** at up to 62,000 a second, and we took that for the build's gain.
The next build, with fresh clients, moved 280,205. The difference is most likely the order of memory. Connections that arrive by handoffs lie together by bucket, in the agent, the workers and the kernel, and those that clients open are scattered.
The collector took 20% of the agent for the first kind and 35% for the second. So a bench that reuses its connections flatters a drain by up to 2.4 times, and a ledger that kept each bucket's entries together might gain a part of that. It was not built.

That run also had a tail of 3.7 s for its last 50,000. The workers then spent 3 cores in the kernel, and freezes grew to 73 ms. We think that those which were already empty were closing their old sockets.

## What was checked

In the last three runs every client answered a last `PING`, with no reset, FIN or wrong answer. The first of them moved each connection three times, and all its agents were replaced in between.
In the run of `178e3eab` our script cut the power after four tries, with 39,567 left by the drain's count. The judge reported 31,209 resets, all of them on the source, and we did not account for the difference.

## The `PING`s that had no answer at full size

[At full size](where-the-time-goes.md), 166,223 clients of one machine that held 750,000 had no answer to their last `PING`. We had blamed its tunnel, because it retransmitted four million segments.
**That count proves nothing.** Here a machine with as many clients retransmitted none during its last `PING`s, and then 1.5 million in the 20 s after its processes had exited and closed every socket at once.

Those closes also load the gateways, which retransmitted 15,000 segments a second each. So the machine that finishes last may have been starved by the 39 that had finished.
We tried that with two: the smaller one's last `PING`s went on through the larger one's exit, and all were answered. **It is still not traced.**

## What stands in the way

1. **The source's processors.** A move takes it about 100 µs, so 91,000 a second need 9 cores, and this one had 4.8 to spare.
2. **The collector,** which is a third of the agent. A move leaves 3 KB of garbage, and each collection marks 500 MB of scattered entries.
3. **A freeze's budget.** It holds the drain back while two cores are still idle.
