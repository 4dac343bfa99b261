# A burst made a drain hurry

**Found by** the first run on 32 cores of `relay lab bench --notice 15s`. All three runs missed the 200 ms: 327, 226 and 222, where 4c1246d1 had 401, 111 and 100. No test had failed.

**Two causes.** Both came with [the fix of two missed deadlines](notice-spent-before-it-was-needed.md), after which that bench was not run again.

- Stragglers that stay for one reason, at two looks in a row, were taken for connections that cannot move, and the drain then went flat out. In a burst a few workers are late to yield, so the burst itself set that off. Lateness no longer counts.
- A drain gave way only if the rest would fit at 3,300 a second, and one handoff after another. 60,000 on 15 s never do, though they move at 17,000. It now goes by its own speed while handoffs were under way.

These are single runs on several machines, so they rank only roughly. Each is a p99 in ms, with its control's.

| build | p99 |
|---|---|
| its own speed, with half as much again to spare; lateness still counts | 222 (118) |
| the same, and lateness does not count | 115 (87), 139 (100), 84 (74), **425** (138) |
| its own speed, with only the fronts' share to spare: **kept** | 80 (82); 395 (407), with 42 s stolen |
| that build, in turn with 4c1246d1, on fresh seeds | 130 (152), 75 (103), 130 (67) |
| 4c1246d1 in those turns | 204 (194), 291 (71), 146 (67) |

We read the 425 as a drain whose first two lanes were too slow for the margin, so that it went on through the burst. That was not logged. Lanes are in reserve, so the margin went.

**What is left.** A drain that really has to run through a burst still misses the 200 ms, and may do so by more than 4c1246d1. With every drain made to think itself hindered:

| | p99 |
|---|---|
| flat out, as it is | 277 (70), 194 (74); 452 (250), with 31 s stolen |
| no spreading, but the usual lanes: [a patch](../patches/stop-spreading.patch) | 341 (84), 234 (66) |
| flat out, with `fanout`'s writers not giving way to the link | 440 (122), 171 (110) |

Neither helped. Half of all clients wait over 120 ms in most of those runs, so the gateways' cores are probably full. The old window shrank when they were. The lanes' budget follows its baseline, which a burst raises.
Next to try: while a burst lasts, go no faster than the deadline needs.

**Tests.** `TestADrainLeavesItsNoticeToWhatCannotMove` has two new cases, and `TestADrainsOwnSpeedSaysWhetherItHasTimeToSpare` is new.
