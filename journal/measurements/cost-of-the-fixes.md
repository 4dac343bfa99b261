# What the fixes cost a drain

`10ca791` is from before the fixes of [the review](../bugs/README.md). It and a later build took turns on an otherwise idle 32-core virtual machine, a fresh one for each table.
Every run is here. **None drew a reset or a wrong byte, or lost a message. Several missed the limit on stalls, and one the limit on time.**

    make build
    sudo bin/relay lab bench --floor=false FLAGS

Stalls are p99 in ms, with the control's in brackets. "Stolen" is the seconds that the hypervisor took from the cores, in the control and in the drain.
The backbone's log is in memory, so [the cost of syncing it](../bugs/L2-log-power-loss.md) is not in these figures.

## Through bursts

| flags | build | drain, s | moved | unmoved | longest | aborts | µs a delivery | stolen | |
|---|---|---:|---|---|---:|---:|---:|---|---|
| `--seed 1` | `10ca791` | 5.2 | 127 (124) | 48 (78) | 157 | 0 | 48.7 | 4.0, 2.8 | |
| | `f6363f2` | 5.4 | 102 (78) | 52 (44) | 128 | 0 | 48.7 | 3.4, 4.0 | |
| | `10ca791` | 4.2 | 43 (60) | 35 (34) | 92 | 0 | 46.0 | 1.0, 0.8 | |
| | `f6363f2` | 4.8 | 67 (97) | 66 (40) | 98 | 0 | 48.6 | 3.6, 2.9 | |
| | `10ca791` | 4.6 | 59 (62) | 33 (41) | 83 | 0 | 48.8 | 3.7, 2.1 | |
| | `f6363f2` | 4.7 | 67 (41) | 66 (27) | 98 | 0 | 47.2 | 0.7, 0.5 | |

In the drain's window the gateways' agents took 0.79 to 0.87 cores, up from 0.66 to 0.76. The largest took 131 to 133 MB, up from 123 to 130.
The unmoved waited longer in every run than in any of the old build's. That was not traced.

| flags | build | drain, s | moved | unmoved | longest | aborts | µs a delivery | stolen | |
|---|---|---:|---|---|---:|---:|---:|---|---|
| `--seed 2` | `10ca791` | 17.3 | 1,064 (435) | 708 (127) | 1,637 | 1 | 53.7 | 70, 261 | **failed** |
| | `e5075a2` | 17.5 | 1,454 (1,267) | 1,046 (860) | 2,015 | 7 | 55.4 | 226, 214 | **failed** |
| | `10ca791` | 7.8 | 442 (293) | 116 (39) | 497 | 0 | 48.8 | 4.9, 6.9 | **failed** |
| | `e5075a2` | 8.3 | 287 (189) | 111 (50) | 370 | 0 | 49.1 | 6.4, 10.4 | **failed** |
| | `10ca791` | 6.9 | 174 (104) | 65 (42) | 296 | 1 | 47.8 | 3.9, 2.1 | |
| | `e5075a2` | 7.1 | 76 (62) | 69 (36) | 117 | 0 | 47.9 | 0.4, 1.0 | |

This build also has the later fixes, among them the trial packet (K27), destroys outside the loop (S7) and smaller buffers for workers' links.

| flags | build | drain, s | moved | unmoved | longest | µs a delivery | stolen, whole run | |
|---|---|---:|---|---|---:|---:|---:|---|
| `--seed 3` | `10ca791` | 6.0 | 197 (515) | 71 (367) | 221 | 49.6 | 87 | |
| | `3ffd0f3` | 6.1 | 154 (109) | 109 (47) | 176 | 48.0 | 2.6 | |
| | `10ca791` | 5.8 | 362 (115) | 106 (62) | 435 | 50.8 | 20 | **failed** |
| | `3ffd0f3` | 5.3 | 138 (91) | 110 (33) | 172 | 49.1 | 1.6 | |
| | `10ca791` | 4.2 | 50 (50) | 45 (32) | 80 | 45.0 | 0.8 | |
| | `3ffd0f3` | 4.8 | 78 (53) | 60 (30) | 131 | 48.6 | 0.9 | |

Only the last pair met an equally quiet host. There the fixes cost 0.6 s, and 28 ms at p99. The largest agent took 137 to 139 MB.

## Steady traffic

| flags | build | drain, s | moved | unmoved | longest | aborts | µs a move | stolen | |
|---|---|---:|---|---|---:|---:|---:|---|---|
| `--seed 1 --burst=false` | `10ca791` | 7.0 | 75 (64) | 68 (49) | 158 | 0 | 519 | 13, 1.2 | |
| | `5e6c90b` | 18.7 | 652 (79) | 641 (46) | 1,107 | 17 | 888 | 47, 183 | **failed** |
| | `10ca791` | 16.4 | 95 (81) | 80 (47) | 160 | 0 | 651 | 118, 195 | |
| | `5e6c90b` | **36.6** | 1,022 (668) | 238 (350) | 1,469 | 54 | 1,456 | 259, 249 | **failed** |
| | `10ca791` | 11.8 | 140 (431) | 123 (373) | 248 | 2 | 619 | 109, 65 | |
| | `5e6c90b` | 6.8 | 531 (70) | 526 (50) | 718 | 0 | 455 | 49, 60 | **failed** |

**The new build failed all three, and the old one none.** The host was very noisy: the old build's last control stalled for 431 ms with nothing moving.
But in the new build's first and last runs, moved and unmoved clients alike stalled for 4 to 6 s, from 10 s after the drain began. That was not traced.

To see whether that stall came from the code, the same builds ran again, with shorter windows to save time. This host was quiet.

| flags | build | drain, s | moved | unmoved | longest | aborts | µs a move | stolen |
|---|---|---:|---|---|---:|---:|---:|---|
| the same, and `--round 14s --window 14s` | `10ca791` | 4.0 | 80 (76) | 76 (61) | 144 | 0 | 443 | 0.7, 0.5 |
| | `5e6c90b` | 3.3 | 49 (25) | 28 (18) | 83 | 0 | 431 | 0.2, 0.2 |
| | `10ca791` | 2.6 | 46 (27) | 32 (17) | 94 | 0 | 370 | 0.1, 0.1 |
| | `5e6c90b` | 3.4 | 85 (29) | 72 (27) | 128 | 0 | 452 | 0.2, 0.4 |
| | `10ca791` | 3.3 | 49 (37) | 34 (31) | 86 | 0 | 411 | 0.4, 1.8 |
| | `5e6c90b` | 3.4 | 53 (26) | 38 (20) | 104 | 0 | 418 | 0.8, 0.2 |

From 10 s after the drain began, nobody waited more than 35 ms on the new build. So the host is the likelier cause. These runs do not show that the new build
bears a starved host as well as the old one did: that is open. A move costs about 5% more CPU by the medians, which is within the old build's range.

With all the fixes, on a fairly quiet host, a steady drain takes about 1.2 s longer. Which fix costs that was not traced.

| flags | build | drain, s | moved | unmoved | longest | stolen, whole run |
|---|---|---:|---|---|---:|---:|
| `--seed 4 --burst=false` | `10ca791` | 4.1 | 139 (73) | 134 (58) | 208 | 5.3 |
| | `5b59466` | 5.5 | 65 (30) | 46 (19) | 111 | 5.3 |
| | `10ca791` | 2.9 | 51 (29) | 37 (20) | 83 | 2.6 |
| | `5b59466` | 3.7 | 56 (40) | 51 (30) | 109 | 1.7 |
| | `10ca791` | 2.3 | 48 (26) | 35 (21) | 83 | 0.3 |
| | `5b59466` | 3.5 | 53 (28) | 40 (21) | 105 | 0.5 |

After the second batch of fixes, a steady drain takes about twice as long as it did, and a move costs half as much CPU again, most of it in the workers. Stalls are as before. What was traced is [below](#which-fix-costs-what).

| flags | build | drain, s | moved | unmoved | longest | µs a move | stolen, whole run |
|---|---|---:|---|---|---:|---:|---:|
| `--seed 2201 --burst=false` | `10ca791` | 5.6 | 64 (72) | 60 (66) | 117 | 440 | 23.2 |
| | `89ce9ae` | 6.1 | 52 (30) | 40 (28) | 91 | 616 | 1.4 |
| | `10ca791` | 3.4 | 51 (29) | 39 (23) | 93 | 396 | 4.0 |
| | `89ce9ae` | 6.7 | 56 (29) | 44 (23) | 107 | 569 | 6.0 |
| | `10ca791` | 2.9 | 50 (30) | 34 (28) | 98 | 373 | 1.4 |
| | `89ce9ae` | 6.0 | 51 (28) | 37 (21) | 86 | 620 | 1.3 |

Through bursts, on a noisy host, each build missed 200 ms once, and its control did too.

| flags | build | drain, s | moved | unmoved | longest | stolen, whole run | |
|---|---|---:|---|---:|---:|---:|---|
| `--seed 2202` | `10ca791` | 5.3 | 73 (109) | 54 | 121 | 1.9 | |
| | `5b902e0` | 11.1 | 227 (229) | 135 | 247 | 29.0 | **failed** |
| | `10ca791` | 9.6 | 213 (284) | 159 | 238 | 76.7 | **failed** |
| | `5b902e0` | 11.1 | 184 (241) | 158 | 283 | 17.5 | |
| | `10ca791` | 5.5 | 98 (131) | 79 | 147 | 19.0 | |
| | `5b902e0` | 6.7 | 93 (143) | 68 | 113 | 6.5 | |

After the third batch, on two hosts. The first was noisy, and a drain slows down when its freezes get longer: one took 21.8 s. On the second, the batch itself cost up to 3 s.
`unguarded` is without the programs that watch binds (S8). There are too few runs to say what those cost. Bursts were measured later, as follows this table.

| flags | build | drain, s | moved | unmoved | longest | µs a move | waited for a CPU, s | |
|---|---|---:|---|---:|---:|---:|---:|---|
| `--seed 30105 --burst=false` | `10ca791` | 95.6 | 9,483 (6,317) | 8,972 | 12,469 | 5,087 | 1,212 | **failed** |
| | `d09110b` | 11.4 | 79 (63) | 46 | 139 | 592 | 100 | |
| | `10ca791` | 5.6 | 89 (34) | 88 | 177 | 507 | 42 | |
| | `d09110b` | 12.8 | 69 (48) | 44 | 171 | 942 | 17 | |
| | `10ca791` | 3.7 | 51 (30) | 42 | 88 | 412 | 6 | |
| | `d09110b` | 21.8 | 80 (43) | 64 | 167 | 961 | 215 | |
| the same, on another host | `e33ec54` | 7.6 | 61 (89) | 52 | 111 | 693 | 2 | |
| | `4e726c6`, unguarded | 8.4 | 73 (29) | 60 | 117 | 794 | 12 | |
| | `e33ec54` | 6.4 | 61 (29) | 56 | 144 | 580 | 3 | |
| | `4e726c6` | 9.6 | 60 (45) | 40 | 109 | 574 | 25 | |
| | `e33ec54` | 6.6 | 51 (30) | 32 | 105 | 619 | 1 | |
| | `4e726c6`, unguarded | 7.3 | 55 (33) | 47 | 153 | 566 | 11 | |

Through bursts, with all three batches, on an idle host. The last column is the control's p99.

| flags | build | drain, s | moved, p50 | moved, p99 | control | |
|---|---|---:|---:|---:|---:|---|
| `--seed 41` | `10ca791` | 7.6 | 66 | 162 | 156 | |
| | `466cba0` | 11.2 | 245 | 513 | 144 | **failed**, though the unmoved waited only 63 |
| | `10ca791` | 6.6 | 36 | 90 | 205 | |
| | `466cba0` | 8.6 | 58 | 129 | 92 | |
| | `10ca791` | 6.4 | 30 | 75 | 64 | |
| | `466cba0` | 8.4 | 47 | 106 | 63 | |

## Which fix costs what

**A little more work in a freeze makes a drain much longer.** A drain runs fewer handoffs at once whenever a freeze takes over 30 ms, and on a busy host 0.1.0's were already close to that.
In one pair of runs the mean freeze went from 29 to 36 ms, the handoffs allowed at once from 6.2 to 2.8, and the drain from 3.4 to 12.1 s. The later build, which had the fix below, also met a noisier host.

These are from `perf` profiles and counts of system calls, of steady drains by `10ca791` and `466cba0`. The machine was shared, so the times are rough. All but the last row is inside the freeze.

| fix | work for each connection | where | µs | |
|---|---|---|---:|---|
| [K26](../bugs/K26-a-lost-age.md) | opens a netlink socket with a buffer of 32 KiB, and collects that garbage | source's agent | 30 | **removed** |
| K26 | asks the kernel whether it has MD5 or AO keys | source's agent | 10 | |
| S8 | marks it as lent | source's agent | 4 | |
| W23, W24 | suspends its timeouts again for the dump, and reads `TCP_INFO` both times | source's agent | 4 | |
| L3 | saves a mark for each topic, and parses it twice: a snapshot grows from 400 to about 470 bytes | Tidewater's workers | 6 | |
| K26 | gives the new socket its time of birth | target's loop | 4 | |
| S8 | runs the programs that watch binds, which make a note on each restored socket | target's agent | 3 | |
| W7 | forges one more ACK | target's agent | 2 | |
| S8 | reads the addresses back after waking it | target's agent | 2 | |

A source's agent made 52 system calls for each connection, up from 36, and a target's 52, up from 42. A worker makes two more, to close without lingering (S7).
Of a freeze's steps, the yield grew, from 10 ms to 15, and the target's loop from 0.2 to 0.8. The others stayed within the noise.

These suspects did not show in the profiles: the copies of L8c, which only a closed listener makes; the kept hold (K17); side copies; and the trial packet (K27).
These drains had few connections that opened or closed, so they say nothing of W31's work on each handshake, or of S15d's lists.
The workers' profiles grew mostly in ordinary sends, with the length of the drain. The bench's figure for them rose as much in 0.1.0's slow drains.

### K26 made every socket look as if it had keys

**Cause.** Keys are charged to a socket's option memory, so the agent asked about them only if that was in use, and opened a netlink socket to do so. That memory was nearly always empty.
K26 keeps a time of birth in each socket's eBPF storage, which is charged there too. [W1](../bugs/W1-timestamp-steps-back.md) had avoided such storage for that reason. With the question itself, this was two thirds of the CPU that the fixes had added to the source's agent.

**Fix** (`repair/inspect.go`). The agent keeps four of those netlink sockets. If all are in use it opens another, as before, so a worker that holds a socket's lock still holds up nobody else (S7).
The question is still asked, since the amount of memory cannot prove that there is no key.

**Tests.** `TestLookingForKeysOpensNothing`: without the fix each socket takes 41 KB. `TestMD5IsRefused` now also asks while all four are in use.

**Cost.** Four descriptors and 160 KiB in each agent.

**What it gained.** These are the runs of 60,000, with `--shared-cores --burst=false --round 10s --window 10s --rate 500 --seed 41`, and all but the first three with a trace of each handoff.
Other work loaded the machine, so only the agent's CPU can be compared. None drew a reset or a wrong byte. **The stall of 513 ms above is not explained.**

| load average | build | drain, s | source's agent, µs a move | yield, ms | moved, p99 | |
|---|---|---:|---:|---:|---|---|
| 60 to 80 | `466cba0` | 10.5 | 180 | | 39 (35) | |
| | fixed | 7.2 | 110 | | 42 (34) | |
| | `10ca791` | 4.8 | 82 | | 37 (37) | |
| | fixed | 12.1 | 127 | 10.0 | 49 (53) | **failed**: busy clients, 249 (122) |
| | `10ca791` | 3.4 | 72 | 7.2 | 32 (37) | |
| 120 to 160 | not fixed | 23.8 | 235 | 15.8 | 107 (69) | **failed**: busy clients, 1,061 (175) |
| | fixed | 23.7 | 169 | 14.2 | 213 (57) | **failed** |
| | `10ca791` | 20.6 | 115 | 10.3 | 170 (79) | **failed**: busy clients, 436 (503) |
| | not fixed | 23.2 | 210 | 14.6 | 128 (67) | **failed**: busy clients, 244 (150) |
| | fixed | 17.3 | 137 | 10.5 | 112 (92) | **failed**: busy clients, 600 (365) |
| | `10ca791` | 23.3 | 122 | 10.4 | 355 (79) | **failed** |

One more of `10ca791` took 3.7 s, and its report was lost. Of six runs of 20,000 under `perf`, one failed: `466cba0`, at 273 ms, while every system call was being recorded.

### Bursts, after that fix

The same flags, on another idle host, in turn. **One run of three still missed the 200 ms, and 0.1.0 missed none.**

| build | drain, s | moved, p50 | moved, p99 | control | waited for a CPU, s | |
|---|---:|---:|---:|---:|---:|---|
| `10ca791` | 7.2 | 82 | 179 | 180 | 14.5 | |
| `be68242` | 8.5 | 56 | 143 | 101 | 5.7 | |
| `10ca791` | 6.3 | 29 | 62 | 51 | 2.4 | |
| `be68242` | 7.4 | 44 | 110 | 73 | 3.2 | |
| `10ca791` | 6.6 | 34 | 63 | 64 | 3.6 | |
| `be68242` | 7.9 | 63 | 209 | 91 | 7.0 | **failed** |

Three more ran on a shared machine, the last two under `perf`. The new build had 66 ms (control 164) and 116 (290), and `10ca791` failed with 635 (877).
In those profiles the workers took the same CPU to serve, within 1%. A burst fills this machine, so a little more work, or a little noise, makes a long stall. We did not find more to remove.

## The last build

Steady traffic, in turn, on an idle host: `--burst=false --seed 42`. All passed.

| build | drain, s | moved | unmoved | longest | µs a move | waited for a CPU, s |
|---|---:|---|---:|---:|---:|---:|
| `10ca791` | 10.7 | 94 (67) | 74 | 171 | 664 | 39.1 |
| `cd2a13e` | 10.1 | 62 (36) | 47 | 115 | 665 | 17.4 |
| `10ca791` | 4.3 | 54 (36) | 38 | 101 | 410 | 6.8 |
| `cd2a13e` | 5.5 | 54 (39) | 37 | 97 | 509 | 1.2 |
| `10ca791` | 2.9 | 50 (30) | 33 | 93 | 389 | 0.8 |
| `cd2a13e` | 6.7 | 55 (41) | 46 | 105 | 591 | 13.9 |
