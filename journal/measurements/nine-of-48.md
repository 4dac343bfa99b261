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
