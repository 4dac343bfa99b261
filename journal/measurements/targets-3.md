# The speed targets, after cheaper serving and cheaper moves

**Through bursts, the p99 stall is an eighth of `dbe2a2d`'s and the drain three times as quick. But only one case meets its target in every run.**
Several miss narrowly. A killed target showed [two faults](#a-killed-target), which are open.

Runs are of `05224c2`, except that seed 90 is `d548d62`, whose serving and pace are the same. Its bench drove the older builds too, alternately. The machines were 32-core
AMD virtual machines that ran nothing else. Every run that was made on them is here. No drain or move there drew a reset or a wrong byte, or lost a message, apart from the clients of a target that we killed.

Stalls are p99 in ms, with the control's in brackets. "Longest" is over all clients. "Stolen" is the seconds that the hypervisor took from the cores, in the control and in the drain.

## The verdicts

The worst run counts. Time ran out before every row had three seeds.

| case | target | runs | worst | |
|---|---|---:|---|---|
| 60,000 through bursts | control under 60; within 10 of it; nobody over 200; 30 s | 5 | 218 (100), longest 283; 7.5 s | **missed**; three runs met all four |
| the same, `--within 30s` | the same | 2 | +7; a control of 105; longest 158; 16.6 s | **missed** by the control alone |
| steady | 2 s; within 10 | 3 | 3.7 s; +31 | **missed** |
| echo | 1.2 s | 3 | 1.33 s | **missed**; two runs met it |
| busy clients; clients on the targets | within 15; within 5 | 4, and 3 steady | +17 and +19 in bursts; +42 and +35 steady | **missed** |
| overloaded | 1.15 times the control; says why; ends | 2 | 1.56 times; the other 0.89 | **missed**; both said why, and ended |
| two drains at once | nobody over 200 | 3 | 221, with 4 clients over | **missed**; two runs met it |
| moves back to back | nobody over 200 | 3 | 159 | met |
| a killed target | the source's clients under 200 | 2, and 4 small | 134; in one small run, 6.9 s | **missed**; met at 60,000 |
| CPU for a delivery | 2.5 times the floor | 4 | 2.68 | **missed** |
| CPU for a move | 150 µs; 300 µs | 3 | 265, with a message a second; 426 | **missed** |
| shedding 10,000 | 0.5 s | 3 | 0.74 s | **missed** |
| 200,000 | 1.25 times the time for each; agent under 200 MB | 1 | 1.45 times; 187 MB | **missed**; the memory is met |
| the largest gateway, on the lighter load | aim for 120,000 | 1 | 120,000: 148 (144), longest 184 | **missed** by the control; no smaller size was tried |

## Against older builds

    bin/relay lab bench --seed 91 --relay PATH/bin/relay

| case | seed | build | moved | unmoved | busy | longest | drain, s | µs a delivery (floor) | µs a move | stolen |
|---|---|---|---|---|---|---:|---:|---|---:|---|
| default | 91 | `dbe2a2d` | 517 (945) | 441 (79) | 1,546 (472) | 1,928 | 14.8 | 74.9 | | 4.5, 0.8 |
| | | now | 61 (58) | 39 (38) | 57 (53) | 114 | 4.2 | 46.7 (17.4) | | 1.0, 0.3 |
| | 92 | `dbe2a2d` | 992 (613) | 74 (26) | 454 (832) | 1,879 | 14.8 | 71.1 | | 1.6, 2.9 |
| | | now | 49 (44) | 42 (24) | 53 (36) | 98 | 4.2 | 45.7 (18.3) | | 0.3, 0.4 |
| | 93 | `dbe2a2d` | 495 (824) | 77 (20) | 592 (534) | 884 | 9.5 | 69.2 | | 0.3, 0.2 |
| | | now | 89 (70) | 48 (29) | 67 (64) | 131 | 4.6 | 47.8 (18.5) | | 1.6, 1.2 |
| `--burst=false` | 91 | `dbe2a2d` | 58 (41) | 30 (32) | 58 (43) | 105 | 11.9 | 73.9 | 573 | 0.5, 0.2 |
| | | now | 60 (30) | 55 (20) | 73 (31) | 112 | 3.7 | 50.0 | 426 | 1.9, 1.2 |
| | 92 | `dbe2a2d` | 49 (37) | 38 (27) | 58 (31) | 102 | 12.9 | 72.8 | 683 | 0.3, 0.3 |
| | | now | 50 (31) | 41 (29) | 66 (28) | 108 | 3.2 | 46.8 | 392 | 0.7, 0.5 |
| | 93 | `dbe2a2d` | 52 (34) | 27 (25) | 56 (27) | 101 | 10.8 | 73.3 | 570 | 0.2, 0.2 |
| | | now | 57 (26) | 51 (20) | 67 (25) | 123 | 3.1 | 47.2 | 378 | 0.3, 0.3 |
| `--load echo` | 91 | `dbe2a2d` | 8 (3) | | | 24 | 2.55 | 58.9 | 464 | 0.1, 0.1 |
| | | now | 15 (7) | | | 42 | 1.33 | 40.5 | 265 | 0.1, 0.3 |
| | 92 | `dbe2a2d` | 8 (3) | | | 30 | 2.66 | 58.2 | 477 | 0.1, 0.1 |
| | | now | 13 (6) | | | 42 | 1.17 | 37.5 | 232 | 0.1, 0.1 |
| | 93 | `dbe2a2d` | 8 (4) | | | 28 | 2.77 | 60.5 | 502 | 0.1, 0.4 |
| | | now | 13 (7) | | | 37 | 1.18 | 37.8 | 241 | 0.0, 0.1 |
| `--protocols tcp` | 91 | `baseline` | 702 (623) | 304 (80) | 545 (587) | 1,261 | 12.3 | 73.5 | | 5.5, 2.2 |
| | | now | 55 (41) | 34 (24) | 51 (25) | 152 | 3.8 | 41.8 | | 1.0, 0.4 |
| | 92 | `baseline` | 680 (303) | 79 (23) | 364 (234) | 1,124 | 11.2 | 70.5 | | 0.6, 0.5 |
| | | now | 40 (34) | 27 (31) | 49 (25) | 64 | 3.8 | 39.9 | | 0.2, 0.3 |
| | 93 | `baseline` | 832 (653) | 358 (36) | 444 (294) | 1,333 | 12.4 | 73.2 | | 4.1, 1.0 |
| | | now | 51 (55) | 49 (32) | 56 (34) | 92 | 4.2 | 43.7 | | 0.2, 0.6 |

**What got worse.** In steady traffic, busy clients and those on the targets wait 3 to 25 ms longer than they did, for a drain that is three or four times as quick.
Echo clients wait 5 to 7 ms longer, and 3 or 4 of that with no drain, since [input now gathers](../decisions/wake-ups.md). The source's agent takes 126 MB, where `baseline`'s took 85 to 88.

## This build alone

| flags | seed | moved | unmoved | busy | longest | s | stolen | |
|---|---|---|---|---|---:|---:|---|---|
| none | 90 | 218 (100) | 77 (75) | 70 (65) | 283 | 7.5 | 2.3, 6.0 | 3,395 over 200; 48.8 µs (18.2) |
| `--compare` | 94 | 57 (53) | | | 92, of the moved | 4.3 | not kept | |
| `--within 30s` | 91 | 69 (62) | 56 (42) | 62 (52) | 111 | 16.6 | 1.4, 2.0 | |
| | 92 | 107 (105) | 57 (37) | 76 (57) | 158 | 16.6 | 2.2, 1.3 | |
| `--move 10000 --burst=false` | 90 | 79 (42) | 61 (42) | 92 (27) | 130 | 0.74 | 10.4, 3.1 | |
| | 91 | 71 (29) | 31 (28) | 68 (28) | 108 | 0.56 | 0.5, 0.4 | |
| | 92 | 71 (30) | 33 (30) | 76 (27) | 135 | 0.57 | 0.3, 0.3 | |
| `--drains 2` | 90 | 109 (102) | 65 (28) | 101 (72) | 221 | 6.8 | 7.5, 4.2 | the second gateway has only 2,000 |
| | 91 | 53 (49) | 42 (25) | 71 (42) | 119 | 4.4 | 0.4, 1.4 | |
| | 92 | 61 (74) | 44 (23) | 58 (55) | 103 | 4.2 | 0.4, 0.3 | |
| `--move 5000 --moves 8` | 90 | 129 (81) | 129 (81) | 74 (45) | 155 | 6.1 | 3.5, 3.7 | |
| | 91 | 141 (83) | 140 (82) | 70 (47) | 159 | 4.1 | 0.9, 2.0 | |
| | 92 | 76 (71) | 70 (69) | 64 (40) | 121 | 4.0 | 0.3, 0.3 | |
| `--kill-target` | 90 | 66 (85) | 52 (50) | 117 (52) | 134 | **failed** | 1.4, 2.8 | lost with it: 1,994, and 3,313 just moved |
| | 91 | 52 (44) | 39 (36) | 80 (37) | 117 | **failed** | 0.3, 0.8 | 1,985 and 3,272 |
| `--rate 3000` | 90 | 497 (558) | 123 (117) | 148 (117) | 552 | 7.5 | 3.7, 0.7 | |
| | 91 | 592 (379) | 577 (69) | 201 (109) | 803 | 7.1 | 0.6, 9.8 | clients up to 1 s behind in reading |
| `--connections 200000 --rate 600 --window 20s` | 91 | 301 (232) | 160 (53) | 176 (166) | 438 | 20.1 | 0.5, 1.7 | the drain's window grew to 40 s |
| `--load light --connections 120000` | 91 | 148 (144) | 108 (52) | | 184 | 6.8 | 2.9, 5.4 | |
| `--shared-cores` | 91 | 174 (78) | 158 (67) | 71 (64) | 209 | 4.3 | 0.3, 0.7 | clients up to 416 ms behind |
| `--load proxy` | 91 | 124 (44) | 41 (23) | 111 (50) | 169 | 4.9 | 0.2, 0.7 | |

The [comparison](comparison/README.md) is of seed 94. Its host kept the machine waiting for 507 s in all, so distrust the paced reconnect's stall: its control was 220 ms, and the others' 45 to 53.
One of its runs had **3 deliveries repeated or out of order**. It was not Relay's, which passed. By the order of the output it was the paced reconnect, which drains nothing. It was not traced then; see [U2](../bugs/U2-a-pub-outlives-its-connection.md).

A trial of the set-up for 200,000, on 4 shared cores, was three times overloaded before its drain, which gave up. Its 32 publishers timed out in writing; nobody was reset.

## A killed target

A drain starts no handoff in a burst, so a target that dies in the middle of one is never waited for. `--kill-target` therefore kills it as a burst strikes a drain that is under way.

- **The drain does not end.** In both large runs, and one small one of four, it moved everything. Then it exited 1 after 35 s, because handoffs were "waiting for a peer". We did not try `relay dead` and a second drain.
- **Survivors can wait for seconds.** In one small run (`--connections 10000 --rate 300 --round 8s --busy 10 --seed 3`, on 4 shared cores), 165 clients waited from 200 ms to 6.9 s. One busy client
  filled its send buffer and gave up, with 1,077 replies owed. The drain had left 398 stragglers, and [those of a dead gateway's buckets wait](../../docs/reference/promises.md#who-fails-when). That fits, but was not traced.

## What bounds the misses

- **The control, and so the first row.** In a burst the source takes 13 cores, and the clients 8 of their 10. [62% of a worker's time is in `sendto`](../decisions/wake-ups.md), which in the lab does the whole network's work.
  With so little to spare, the host matters: at seed 90 it stole 6 s, and in the overloaded run that missed, 9.8 s in the drain against 0.6 in the control. It does not explain seed 93's +19, nor all of the high controls.
- **Steady drains and shedding.** 60,000 moves at 400 µs are 24 s of CPU. The gateways have about 10 cores left after serving, which allows no less than 2.4 s, or 0.4 s for 10,000. [The candidates for a cheaper move](../decisions/cost-of-a-move.md) were built, but for one.
- **Busy clients, and those on the targets.** A busy client meets its own freeze, which the pace lets grow to 30 ms. An unpaced drain takes the spare cores, which all the lab's gateways share. Time and stall trade against each other here.
- **200,000.** The drain is long enough to wait out two bursts, where 60,000 waits out one; and a delivery costs 56 µs, probably because each of 27 workers wakes for less. With idle clients the ratio is [1.20](../decisions/cost-of-a-move.md).

## Which gains are the bench's

None of those against older builds: the same clients drove both, on the same division of cores. The absolute figures do owe something to that division. With `--shared-cores`, seed 91 had 174 (78) in place of 61 (58).
The floor, 18 µs, includes the lab's network, which lowers every ratio to it. Set "2.6 times" beside `dbe2a2d`'s 3.7 to 4.3 here, and not beside figures from other methods.
