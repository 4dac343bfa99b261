# Nine of 48 gateways, warned in a burst

Each of 48 gateways has 1,000 of the usual clients, and nine get 15 s of notice, one after another. The traffic trebles for 2.3 s from just after the first warning, and again some seconds later.
The machines had 32 cores, of which the gateways shared 19. Each call had another machine. [The decision](../decisions/spare-time.md) says what was changed.

    relay lab bench --floor=false --gateways 48 --drains 9 --even --connections 1000 --workers 1 --notice 15s --round 23s --window 23s --apart 2s --seed 11101

The phases come from a build that noted the time of each step and handoff. Processor time was read for each process ten times a second, and that of the same seconds of the control is taken off.

## Before

These are single runs of `178e3eab`, and under 1 s was stolen in each.

| seconds from its own warning: half of the nine, eight of them, the last | warned within 2 s (seed 11101) | within 0.5 s (11102) |
|---|---|---|
| its first probes have been answered | 0.25, 0.42, 0.45 | 0.30, 0.42, 0.46 |
| its first handoff has committed | 1.55, 2.05, 2.08 | 0.94, 1.02, 1.13 |
| all its connections have left | 2.66, 3.09, 3.18 | 2.12, 2.33, 2.47 |
| the fronts have caught up | 2.72, 3.15, 3.24 | 2.24, 2.42, 2.53 |
| its last trial is over, and it is marked | 3.79, 4.24, 4.30 | 3.34, 3.52, 3.57 |
| **p99 stall, ms (control)** | **242 (90)** | **428 (143)** |
| the median stall | 115 (45) | 222 (71) |
| looks for targets, each at about 40 | 45 | 29 |
| processor seconds: the agents; the store; the fronts | 18; 2.5; 0.7 | 15; 1.9; 0.6 |
| of the gateways' 19 cores, idle in the burst (control) | 0 to 3 (3 to 5) | 0 to 2 (2 to 6) |

`6ddb613d` had 231 (115) on the first seed, and took 3.4 s.

**The limit.** At the 0.3 ms that a move costs in a large drain, 9,000 need 2.7 s of one core. Ten are idle outside a burst, so they could be over in 0.3 s, and the last trial adds 1 s. But time is not the aim here. The least stall is the control's.

**The machines were computing,** and none waited for a disk. The tail is 0.1 s, and the last were last because they had waited longest for the others' warnings.

| where the stall came from | how we know |
|---|---|
| **Fixed costs, paid in the burst.** Each new warning had every earlier drain probe all its targets again | In the first run the worst delay reached 309 ms **before anything had moved.** The agents took 3.5 cores of the 3 that were idle |
| **The pace.** Each moved its 1,000 in about a second, and none gave way | In the second run all moved during the burst, and the worst delay was 582 ms. In the first they moved just after it, and it was 116 |

**Six sevenths of the agents' time is fixed.** It goes by the pairs of a source and a target, of which there are 351, at about 40 ms each. A profile of a smaller fleet is flat.
TLS handshakes are a tenth of it, at three for each pair. The rest is gRPC's calls, Go's scheduler and collector in agents that had been at rest, and each target's writes to the store and to its own disk.
Empty buckets are no part of it, since these had three connections each.

## After

These are of `c0816ad0`, on one machine, with 2 to 4 s stolen in the first and the last drain. That build could wait until 9 s, which [broke another promise](../bugs/b2-2-spare-time-ran-into-the-second-half.md).

| seconds from its own warning: half, eight, the last | within 1 s (seed 11201) | within 2 s (11202) | within 0.5 s (11203) |
|---|---|---|---|
| its first handoff has committed | 1.18, 1.49, 1.68 | 1.59, 2.10, 2.13 | 0.84, 1.05, 1.13 |
| all its connections have left | 5.40, 5.61, 5.76 | 7.70, 8.13, 8.13 | 7.78, 7.93, 8.00 |
| its last trial is over, and it is marked | 6.47, 6.67, 6.80 | 8.75, 9.16, 9.17 | 8.84, 8.98, 9.06 |
| **p99 stall, ms (control)** | **142 (106)** | **85 (75)** | **155 (124)** |
| `6ddb613d`, just before | 334 (86) | | |
| looks for targets, of which nine are at one | 18 | 18 | 18 |
| processor seconds: the agents; the store; the fronts | 14; 1.9; 0.8 | 15; 1.7; 0.8 | 16; 1.9; 0.9 |

The drains now mostly wait, by choice. The fixed costs have hardly shrunk, but nearly all fall outside the bursts. **Two runs of three miss the aim of 30 over the control, by 6 and 1 ms.**
In both, the worst delay came as all nine made their first small move at the same moment of the burst. To stagger those is the next thing to try. It would spend up to a second before any speed is known.

**`0895a630`, which ends by half of its notice, has run only on a machine that was losing its processors.** 43 to 150 s were stolen in each drain. Every drain kept its deadline.

| seed | p99 stall, ms (control) | time, s |
|---|---|--:|
| 11301 | 605 (247) | 7.5 |
| 11302 | 1,913 (1,194) | 8.8 |
| 11302, with `6ddb613d` | 816 (365) | 3.7 |
| 11303 | 849 (1,041) | 6.1 |

In the first, the second burst came at 4 s, and two fifths of the clients had to move in it. Expect that on a quiet machine too, where the last two runs above would have met it.

[Later runs of that pace](speed-against-its-targets.md), in turn with `6ddb613d`, stayed under 200 ms.

## One large gateway

These are single runs. The bench's flags are `--notice 15s` for 60,000, and `--load dense` for 200,000.

| build | seed | time, s | p99 stall, ms (control) | moved in bursts | stolen, s |
|---|--:|--:|---|--:|--:|
| 60,000: `178e3eab` | 11103 | 7.8 | 483 (231) | over 11,000 | 10 |
| an early form of `c0816ad0` | 11103 | 9.3 | 373 (463) | 2,000 | 10 |
| `c0816ad0` | 11204 | 6.6 | 108 (153) | 1,200 | 0.5 |
| `0895a630` | 11304 | 10.4 | 1,171 (864) | | 67 |
| `0895a630` | 11305 | 12.2 | 1,007 (463) | | 104 |

| 200,000 | notice, s | time, s | p99 and p99.9 (control's p99) | stolen, s |
|---|--:|--:|---|--:|
| that early form, in handoffs of 64; no burst | 7 | 6.5 | 72, 97 (47) | 0.8 |
| the same, in handoffs of 256 | 7 | 6.0 | 63, 107 (48) | 1.4 |
| `c0816ad0`; no burst | 6 | **174,000 had moved** | | 6.8 |
| `0895a630`, through bursts | 15 | 12.0 | 139, 174 (113) | 51 |

**4 s is missed, and the pace is not why.** All lanes were open from the first 0.1 s, and only 2 or 3 of the gateways' 19 cores were idle. A move took 140 µs in the agents and 120 in the workers.
So 200,000 need 52 s of one core, and serving leaves 12. That is 4.4 s if none were ever idle.

## What the trials cost

Shedding 10,000 of 60,000 took 2.9 and 2.7 s at `0895a630` (seeds 11307 and 11308), where it took 0.55 s before there were trials.

| of the second run | s |
|---|--:|
| probes, the plan and the first handoff | 0.09 |
| the first trial, which holds the rest back | 1.0 |
| the other handoffs | 0.5 |
| the last trial, during which the fronts catch up | 1.01 |

The last took 1.15 s, since the questions to the targets had slowed to one in 200 ms. They now meet the trial's end. The rest cannot be overlapped.
Whatever moves during the first trial is lost to a bad release, and a command that returns during the last has not seen it. A drain with a deadline has only the last.
