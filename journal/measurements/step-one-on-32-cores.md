# The handoff's first step, on 32 cores

**The problem.** Batches, streams, flat snapshots and lanes were each measured on four or five shared cores, where together they took a move from about 340 µs to 220. The goal for this step was under 200.
On 32 cores **nearly all of that gain is gone.** The freeze is less than half as long, and the stall is shorter, but a move costs nearly what it did and a drain is hardly quicker.

## In turn with 4c1246d1

`relay lab bench --floor=false --burst=false --round 10s --window 10s`, of `d21f9dbe`. The host was noisy for the first two pairs, so only the third compares the builds.

| seed | build | stolen in the drain, s | drain, s | p99 (control), ms | freeze p50, p99 | µs a move | of that, source's and targets' agents |
|---|---|--:|--:|---|---|--:|---|
| 8201 | 4c1246d1 | 64 | 11.37 | 92 (56) | 35, 74 | 653 | 134, 220 |
| | new | 10 | 4.39 | 82 (40) | 19, 52 | 380 | 90, 155 |
| 8202 | 4c1246d1 | 11 | 5.41 | 68 (37) | 34, 73 | 431 | 104, 170 |
| | new | 12 | 4.36 | 75 (33) | 23, 70 | 434 | 91, 157 |
| 8203 | 4c1246d1 | 0.1 | 3.41 | 58 (29) | 34, 72 | 389 | 89, 150 |
| | new | 0.2 | 3.65 | 43 (46) | 13, 30 | 415 | 87, 151 |

The new build makes twice as many handoffs, of 60 where they were of 115. Our reading is that their fixed cost has eaten what was saved for each socket. The old build was not run with small handoffs, so that is not proved.

A second machine was calm. It ran `49f283f5` in turn with 4c1246d1, with seeds 8301 to 8303. The first steady run of 4c1246d1 had 2 s stolen.

| | 4c1246d1 | new |
|---|---|---|
| the steady drain, s | 5.29, 3.31, 3.56 | 3.73, 2.94, 3.14 |
| its p99, ms (control) | 184 (34), 61 (30), 59 (28) | 34 (37), 35 (34), 44 (29) |
| its freeze's p50, ms | 34, 34, 34 | 13, 13, 13 |
| µs a move | 584, 407, 434 | 432, 373, 368 |
| µs a delivery | 52, 50, 52 | 47, 45, 46 |
| shedding 10,000, s | 0.73, 0.55, 0.59 | 0.60, 0.74, 0.68 |
| its p99, ms | 62, 56, 51 | 31, 58, 30 |

## Three guesses, each tried alone

These have `--round 5s --window 5s` and seed 8213. Two more runs of each had 2 to 528 s stolen, and compare nothing. In the worst, the unchanged build took 34 s, with a p99 of 1.7 s beside a control of 243 ms.

| change | drain, s | p99, ms | freeze p50 | µs a move | the agents' |
|---|--:|--:|--:|--:|--:|
| none | 3.73 | 51 | 15 | 368 | 225 |
| two threads for each agent, not eight | 3.93 | 60 | 20 | 371 | 207 |
| one goroutine for all of a handoff's sockets | 3.71 | 59 | 17 | 367 | 222 |
| a freeze may be 2.2 times the baseline, not 1.5 | 2.87 | 63 | 25 | 341 | 216 |

We had guessed that idle threads and their wake-ups were the difference between five cores and 32. They are under a tenth of the agents' cost. More lanes buy a quarter of the time with a quarter more stall, and the stall is what a client sees. None was kept.

## Where the agents' 234 µs are

One profile of 16,000 on seven cores, less the control. The host was overloaded, and the run missed the 200 ms.

| µs | source | targets |
|---|--:|--:|
| repair, its checks, and ending the old socket | 26 | 55 |
| the core and the loop | 24 | 28 |
| scheduling | 14 | 19 |
| allocation and collection | 10 | 10 |
| passing descriptors | 6 | 7 |
| encoding, the streams and their TLS | 5 | 10 |
| eBPF maps, the hold, the store and the rest | 12 | 8 |

**What follows.** The transport and the encodings are done with: they are 15 µs. Repair and descriptors are 94, which only reading a quiet socket in place, and having the kernel make it, can remove.
The core and the loop are 52, though the core alone takes 15 in its own benchmark, where its memory is warm. So the ledger's entry for each socket has to get smaller or go, and not only the events.
The bench also charges a move for serving that is dearer while subscribers are spread over more workers: the workers' share is 120 to 150 µs there, and 72 in a profile of the moves alone.
