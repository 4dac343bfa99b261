# Where the time goes, at full size

**The question.** Many gateways and full gateways had only run apart. With 30 million real connections on 500 gateways, do 84 of them, five million connections, empty in 15 s with none lost? Where does that time go?
One machine cannot answer it: the connections take about a terabyte.

**They do, in 10.6 s, which is 12 times the limit.** The machines mostly wait. Nobody was reset and no answer was wrong, but 0.6% of the connections could not be checked at the end.

## What ran

211 virtual machines with 1,184 cores, on Linux 7.3. Each warned gateway had one of 4 cores. The others shared machines of 6 cores, five to each. 40 machines of 8 cores each had a front and 750,000 clients, and the store had three more.
There were 2^20 buckets, five workers on each gateway, and no routers. Each warned gateway ran its own `relay drain --deadline 15s`, and lost power at 15 s. [The manual](../../docs/lab/machines.md#millions-of-connections) has the commands.

**The connections are full size, and the traffic is not.** 2 KB/s each is 60 GB/s, and would need about 6,000 cores with its clients; we could have 2,048. Every packet also passed through a tunnel in user space, on one thread, which carried about 70,000 a second at best.
So clients (TCP, TLS and WebSocket in thirds, half on IPv6) logged in, followed no topic, and sent a `PING` every four minutes. 600 more sent one every 10 ms. A last `PING` checked each session, count and CRC.
Processors differed by up to twice, and the hypervisor took up to half of some machines. Each run had other machines, and is a single run.

## The table

| seconds from the warning, for the 84 | `d6c32be9`: half | 90% | last | `2e273fd1`: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| the first handoff has committed | 1.0 | 1.0 | 1.2 | 0.8 | 0.8 | 1.2 |
| half of its connections have left | 4.0 | 5.6 | 9.0 | 3.4 | 5.2 | 6.8 |
| nine tenths have | 6.6 | 8.4 | 12.0 | 5.4 | 6.8 | 7.8 |
| all have | 9.4 | 11.2 | 13.2 | 7.2 | 8.6 | 9.8 |
| **the command has exited 0** | 10.6 | 11.9 | **13.6** | 9.0 | 10.0 | **10.6** |
| **the limit** | | | 0.9 | | | 0.9 |

The long tail, from 90% to the last, was 1.7 s and then 0.7 s. Progress was sampled five times a second, by commits.

**The limit.** A warned machine and its share of the targets had 7.6 idle cores. A prototype with no store or recovery, and a stand-in for the application, moves a connection in 100 µs, so 60,000 need 0.8 s.
A source sends 31 MB, which is 0.85 s at the 300 Mbit/s that we assume of the tunnel; the two overlap. The round trips that must follow one another add under 0.05 s.
At what a move cost here, 128 µs on the source's machine and 249 on the targets', tunnel included, the targets' idle cores would need 3.5 s.

| `2e273fd1`, until 90% had exited: % of a machine | computing | in the network stack and its tunnel | on disk | stolen | idle |
|---|--:|--:|--:|--:|--:|
| a warned gateway | 22 | 8 | 0 | 7 | 63 |
| five targets | 32 | 15 | 0 | 8 | 45 |
| a member of the store | 23 | 10 | 1 | 20 | 46 |
| a front, with its clients | 25 | 14 | 0 | 10 | 51 |

These are from `/proc/stat`. The second column is soft interrupts and the tunnel's process. A front's daemon took 0.27 cores.

| what the typical warned gateway waits for | s |
|---|--:|
| the store's word that it drains, news of the others that were warned, its probes, and the storing of its plan | 0.8 |
| **its own pace,** which spreads the work over 4.9 s to spare the clients | 4.6 |
| the last tenth: what slow targets left, planned and stored again | 1.6 |
| after the last handoff: stragglers, the fronts, the targets' word that they serve, and the store | 1.8 |

| single requests, ms | `d6c32be9`: typical | slowest 1% | `2e273fd1`: typical | slowest 1% |
|---|--:|--:|--:|--:|
| a freeze (by the histogram's bounds) | under 30 | 100 to 150 | under 20 | 100 to 150 |
| a claim reaches the store | under 200 | 350 to 500 | under 200 | 500 to 1,000 |
| a claim reaches a front | under 250 | 500 to 1,000 | under 350 | 500 to 1,000 |
| a moved client's stall, on the median client machine (control) | 4 (4) | 31 (19) | 3 (3) | 22 (17) |
| the same on the worst client machine | 9 (14) | 161 (82) | 35 (20) | 523 (160) |
| a busy client's, on the median machine; the worst of its 15 | 64 (38) | 227 (95) | 51 (34) | 156 (122) |

Of the moved clients that sent in those 30 s, 0.05% and 0.17% waited over 200 ms. Nearly all of the second share were on one client machine, whose unmoved clients waited as long.
**A quiet client seldom meets its own freeze, so the busy ones say more: 70 of 600 waited over 200 ms (3 in the control), and then 46 of 585 (30).** For clients that send all the time, the promise is not shown here.

**Why the last were last.** They had no more work: every source held 59,000 to 61,000. The very last of the first run had half of its cores stolen. The others waited for slow targets.
8.8% of that run's handoffs were aborted, nearly all for a late vote. Two thirds of the aborts whose logs we kept were to 14 of the 84 machines, most of which had 1 to 2 of their 6 cores stolen.

## What we changed

A later round asked a fresh choice of 48 targets, waited a second for the slowest probe, and gave what was left to the lightest. **The lightest are the slow ones,** since they have taken least from everybody.
One source moved its last 5,000 connections in 5.4 s, with three cores idle. Now the half of a round's targets that kept up get what it leaves (`placement.Proven`).

| | before | after |
|---|--:|--:|
| a source's last tenth, s: half of them, 90%, last | 2.6, 4.0, 6.0 | 1.6, 2.8, 4.6 |
| handoffs aborted | 8,035 | 4,805 |
| the fullest survivor's buckets, over the mean | 1.20 | **1.29** |

The second run's machines were also quicker (its first handoff came sooner), so not all of the gain is this change's. **It may have cost evenness,** and both runs miss the aim of 1.1.
A later test showed that [a drain failed](../bugs/proven-targets-that-fail-together.md) if its proven targets stopped together. That fix (`fbd5aac7`) has not run at this size.
We thought of giving a target up at its first late vote. At 3% of votes late, half of all targets would go, so it was not built.

## What was checked

| | `d6c32be9` | `2e273fd1` |
|---|--:|--:|
| moved, by the drains' count | 5,040,470 | 5,042,057 |
| resets, FINs or wrong answers | 0 | 0 |
| **last `PING`s with no answer in 40 s** | 101,371 | 166,223 |
| of those, clients of warned gateways, who are 16.8% of all | 14.8% | 15.3% |
| captured on eight clients' links: connections seen to change their sender; with two at once | 9,140; 0 | 6,668; 0 |

Each time the unanswered were all on one client machine of the 40, and were no likelier to have moved. In the second run that machine had had every answer until the traffic ended, and it retransmitted four million segments.
We read it as the collapse of its tunnel under the last `PING`s, which we had seen at a smaller size. It is not proved, and [a later run](a-million-on-separate-machines.md#the-pings-that-had-no-answer-at-full-size) drew as many retransmissions from the clients' exit alone. Its stalls are not in the table. Logins were not counted, but no session changed.

## What stands in the way

1. **The pace.** Half of the time is chosen. At this cost for a move, going flat out could save only 1.1 s of it, and would spend stall.
2. **The end,** 1.8 s, in which nothing moves. It is four waits in a row, and two of them go through a store that takes 0.2 s for a write. They were not timed apart.
3. **A vote's 100 ms** on machines that lose their processors for that long. An abort and its retry are most of a busy client's stall, we think.
4. **A move's CPU.** It is about 300 µs on one machine, against the prototype's 100. [Birth](../decisions/birth.md) has a freeze hop by hop.

## Runs that failed

- A slice of a fortieth, with a `PING` every minute, offered a client machine's tunnel 49,000 packets a second. It collapsed under retransmissions. Five targets on four cores could not take their share in 15 s either.
- The first run at full size, of `6ddb613d`, lost its clients before the warning. We think that its start time had passed when it reached them. Half of 30 million connections had closed by the drain, and the rest were closing, which filled the fronts' links.
  All 84 emptied, and **rightly refused to exit 0,** since most fronts were 5 to 10 s behind. It also showed 2 s of planning before the first handoff, which [was then halved](../decisions/a-store-for-thousands.md).
- Go's default keepalive, every 15 s, would have been four million packets a second. The workers ran with `--keepalive 2h`.
