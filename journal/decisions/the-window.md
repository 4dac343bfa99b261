# How many handoffs run at once

**The problem.** The [governor](pace.md) counted handoffs, and narrowed whenever one freeze passed 30 ms. That failed in three ways.

- An ordinary freeze of 105 connections took 32 to 37 ms, so about three of its ten ran. With 200,000 connections one bucket has 195, and no freeze could meet the budget.
- A drain that was 250 ms behind its schedule ignored the governor, and ran six handoffs of 192. A deadline's schedule ends at half time, so a large drain spent most of its time like that.
- It counted no bytes. With 100 KB of state each, 128 connections are 13 MB.

**The choice** is `core/pace/window.go`. The window counts connections, and 16 KB as one more. After each handoff it changes in proportion to how far the freeze was from its budget, so the mean settles there.
A bucket that is too large gets a larger budget. A drain that is late gets other terms, and only one that would need three quarters of its deadline gets a wide window whatever its freezes are.
The next handoff goes to the target that has fewest under way, so a dead one holds only its part of the window.

| not chosen | why |
|---|---|
| count idle cores | A prototype took 3.8 s where the governor took 5.3 to 7.9. But it cannot see the target's cores, a worker's quota or the link, and a freeze shows all three |
| compare with the shortest freeze lately | Not built. A throttled worker's freezes are either very short or very long, so its window would close |
| never put time before stall | Built first. On a host whose processors were mostly stolen, three drains of 60,000 had freezes of 60 ms at the narrowest window, and missed 15 s |

**Why three drains at once abort.** In that run, 72 aborts were a target that refused every connection, and 60 were late votes. A handoff goes to one worker, which has 60 ms to adopt it, so we take both for want of CPU on the targets.

**A wrong guess.** At first "far behind" went by the same 3,300 a second that bounds a pause. So a drain of 1,000 was overdue 3 s into 15, and on full hosts froze most of them at once.

## What it gained

| this commit alone, in turn with its parent, on four busy cores | p99 stall, ms | drain, s |
|---|---|---|
| 1,000 connections with 100 KB of state, before | 147, 89, 151 | 1.10, 0.89, 1.19 |
| after | 29, 32, 26 | 0.95, 0.96, 1.14 |

These are single runs of 60,000, steady, on an idle machine, with cheaper handoffs than the governor had. Its best run took 4.3 s, with a p99 of 61 ms against 25.

| | drain, s | p99 (control), ms | freeze p50, p99 | µs a move |
|---|--:|---|---|--:|
| the window, with 20 ms | 4.6 | 48 (28) | 19, 42 | 456 |
| **the window, with 25 ms** (and never under 256; its mean was 536) | 3.9 | 54 (28) | 24, 50 | 506 |
| the window, with 35 ms and handoffs of 128 | 3.0 | 58 (24) | 33, 73 | 399 |
| fixed: 8 handoffs of 64 | 3.9 | 47 (25) | 24, 58 | 408 |
| fixed: 8 of 32 | 4.6 | 50 (26) | 14, 37 | 537 |

The second and third rows are of a later build, with windows of 5 s, so compare their CPU only with each other. Each run had under 1 s stolen.

These are single runs too, with 20 ms, and other changes beside this one.

| | before | after | stolen, s |
|---|---|---|--:|
| three of 60,000 at once | 9.7 to 11 s; about 100 aborts; p99 110 to 124 ms, busy clients 250 to 285 | 9.0 s; 1 abort; p99 159 (45), busy clients 76 | 0.5 |
| 200,000 on 15 s' notice | 12.7 to 13.3 s; p99.9 112 to 141 | 12.9 s; p99.9 108 | 7.4 |
| shedding 10,000 | | 0.60 s; p99 48 (26) | 0.3 |
| the same, on the terms of an overdue drain | | 0.56 s; p99 73 (23) | 0.1 |

**2 s, 6 s and 0.4 s are all missed.** Serving leaves about 9 cores, and 60,000 moves of 410 µs need 2.7 s of them. A much wider window shed only 7% sooner.
The deadline does not make the dense drain dawdle: it gave way for its first second, and then moved 10,000 to 23,000 a second, with about 700 frozen.

## Handoffs of 128

They saved a fifth of the time and of the CPU in a steady load, for freezes that are 9 ms longer. So each was run once more in turn, through bursts and on 15 s' notice.

| | 64 and 25 ms | 128 and 35 ms | stolen, s |
|---|---|---|---|
| 200,000 | 10.0 s; p99 62 (45) | 9.2 s; 56 (48) | 12.8; 2.0 |
| 60,000 | 4.5 s; 130 (68) | 4.2 s; 80 (78) | 1.9; 0.7 |
| three of 60,000 | 8.0 s; 62 (46) | 7.1 s; 57 (46) | 14.2; 1.2 |
| a freeze's p50 and p99, at 60,000 | 24, 69 | 34, 72 | |

The smaller size had more time stolen in each pair, though at most 1.2 s of it in a drain. **128 is in use:** the stall is what clients see, and it was no longer. That gives up on a freeze of 10 ms.
To go back, set `Batch` to 64 and the two budgets to 25 and 30 ms. 8 KB now count as a connection, so a handoff carries no more bytes than before.
The trial also doubled or tripled the narrowest windows, which matter only on full hosts. It had none, so those stay.
