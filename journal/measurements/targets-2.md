# The speed targets, on the harder load

**They are missed.** On the default load the p99 is about half of what it was, but it is over 200 ms, and so is the control's.
All runs are of `3288d56` or `dbe2a2d`, driven by the bench of `3288d56`, on a 32-core virtual machine that ran nothing else. No run of
the first table lost a byte or a connection. Stalls are p99 in ms, with the control's in brackets.

## Through bursts, alternately

    bin/relay lab bench --seed 81 --relay PATH/bin/relay

| seed | build | moved | longest | unmoved | busy | drain, s | CPU for a delivery (floor), µs |
|---|---|---|---:|---|---|---:|---|
| 81 | `dbe2a2d` | 667 (1,043) | 1,313 | 662 (143) | 566 (647) | 15.3 | 74 (17.8) |
| | now | 367 (466) | 456 | 112 (44) | 99 (128) | 14.4 | 65 (19.4) |
| 82 | `dbe2a2d` | 715 (633) | 1,155 | 168 (30) | 464 (608) | 13.6 | 72 (17.8) |
| | now | 342 (334) | 547 | 136 (25) | 97 (80) | 12.3 | 64 (18.6) |
| 83 | `dbe2a2d` | 1,246 (493) | 1,629 | 69 (24) | 1,440 (538) | 12.7 | 71 (17.7) |
| | now | 413 (226) | 475 | 46 (24) | 80 (68) | 12.4 | 65 (18.1) |

The ratio of the medians is 0.51 for the moved, and the ranges do not overlap. Against its own control the drain is at 0.79, 1.02 and 1.83.

## Other cases, once each

Seed 84. The host was noisy: it kept the machine waiting for 32 to 319 s in all but the first echo run, against 1 to 36 s above.

| case | `dbe2a2d` | now | target |
|---|---|---|---|
| `--load light` | 1,011 (307), 16.9 s; the noisiest run | 96 (141), 8.2 s | |
| `--within 30s` | | 1,450 (778), 23.7 s | within 10 ms of the control |
| `--burst=false` | 511 (61), 23.5 s | 242 (52), **41.3 s** | 2 s |
| `--load echo` | 14 (4), 3.6 s, 570 µs a move | 18 (5), 3.2 s, 531 µs a move | 1.2 s, 150 µs |
| `--move 10000 --burst=false` | | 122 (46), **5.9 s** | 0.5 s |

**The two in bold are worse than before, and the first breaks the 30 s.** Neither was traced. The suspects are
[giving way](../decisions/giving-way.md), which may take a gateway that is merely half full for a busy one, and handoffs of 64, which cost more for each
connection. An earlier steady run, before giving way (`7fdd863`, rebased as `0ac16c8`), had 49 (32) and 7.1 s. Start there.

Not measured: `baseline`, several drains at once, moves back to back, a target killed in a burst, 200,000, and the largest gateway. `make compare` was not run again.

## What bounds it

A burst is 370,000 deliveries a second. At 65 µs each, they would take 24 cores, and the gateways have 19. So the control is
overloaded, and no pace can hide that. [Half of a delivery is the kernel's](../decisions/fanout.md), and parking did not change that half.

On a machine with another processor a delivery cost 44 µs. One run there, with `--round 10s` and so bursts of 1 s, had 53 (103).

## Two wrong guesses about the bench

Moved and unmoved clients had the same long stalls, so I looked for a delay that they shared, and [found one](../decisions/fanout.md) in Tidewater's publishers.
Mending it changed nothing that we could measure: three more pairs gave 619 (540), 599 (654) and 324 (503) for `11b8955`, against 796 (832), 769 (877) and 562 (791).
Then I suspected TCP between the publishers and their gateways, and the router. Neither showed any queue.

What they shared was the client. Each process had 8,000 connections on one thread, which a burst saturated, while it went on sending on time, so
"generator lateness" stayed low. With 4,000 for each process and ten cores, the control of the unmoved fell from about 500 ms to 24-44. That gain is the bench's.
Every burst figure from before `3288d56`, in any entry, includes the clients' own delay. The bench still has no measure of how far a client is behind in reading.
