# The speed targets, measured

The figures are of `6e13bf6a4598`, on an otherwise idle 32-core virtual machine (AMD EPYC), with mixed TCP, TLS and WebSocket, except
where noted. Every run that we made is here, and none was repeated. Every byte was checked, and no run lost a byte or a connection.
[pace.md](../decisions/pace.md) has the profile, and what was tried for the misses.

## Against the targets

Stalls are in ms. A difference is followed by the p99 and its control's.

| case | target | seed 41 | seed 42 | seed 43 | worst | |
|---|---|---|---|---|---|---|
| steady: drain | 2 s | 4.81 | 4.24 | 5.02 | 5.02 | **missed** |
| steady: p99 | +10 | +12.2 (37.3, 25.1) | +5.9 (28.5, 22.6) | +9.3 (32.8, 23.5) | +12.2 | **missed** |
| burst: p99 | +25 | +13.6 (72.8, 59.2) | +15.5 (54.2, 38.7) | +24.0 (54.4, 30.4) | +24.0 | met, barely |
| longest stall: steady, burst | 200 | 75, 131 | 48, 89 | 56, 84 | 131 | met on these seeds; [208 on a busy host](#the-comparison) |
| clients' timeouts: steady, burst | none | 0, 0 | 0, 0 | 0, 0 | 0 | met |
| already on the targets: steady p99 | +5 | +10.3 (31.8, 21.5) | +3.8 (24.4, 20.6) | +8.8 (26.5, 17.7) | +10.3 | **missed** |
| already on the targets: burst p99 | +5 | +14.6 (66.0, 51.4) | +10.6 (47.4, 36.8) | +21.4 (49.3, 27.9) | +21.4 | **missed** |
| shedding 10,000 | 0.5 s | 0.74 | 0.61 | 0.58 | 0.74 | **missed** |
| 200,000 against 60,000: µs a connection | 1.25 times | 2.62 (130.1, 49.6) | 2.09 (97.4, 46.7) | 2.16 (91.7, 42.4) | 2.62 | **missed** |
| no drain: gateway CPU | +10% | +4.3% | +8.2% | +7.9% | +8.2% | met; [+11.6% on a busy host](#cpu-with-no-drain-after-the-last-fix) |
| agent's peak: steady, burst | 200 MB | 125, 126 | 124, 127 | 124, 167 | 167 | met |
| agent's peak with 200,000 | 200 MB | 179 | 192 | 174 | 192 | met, barely |
| library's heap for an idle connection | 1 KB | | | | 982 B, one run | met, barely |
| a front's packets a second on one core | report | | | | 1.23 million | of 1.28, 1.23 and 1.27 |

    make rivals
    bin/relay lab bench --window 10s --seed 41 FLAGS

| case | `FLAGS` |
|---|---|
| steady | `--burst=false` |
| burst | none |
| shedding | `--move 10000 --burst=false` |
| no drain | `--overhead` |
| 200,000 | `--connections 200000 --rate 200 --burst=false --workers 14` |
| 60,000, to compare | `--connections 60000 --rate 200 --burst=false` |

The last two rows of the targets come from the `go test` commands in [the bench's guide](../../docs/lab/bench.md). The front's figure is its eBPF
program alone, with 2^20 buckets and no network card.

## Shedding, and 200,000

Stalls are p50 / p99 / p99.9 / longest, with the control's p99 in brackets. No stall reached 200 ms, and no client timed out.
**Stolen** is the processor time that the host kept from the machine, over all cores. It covers the pair of runs that were made together:
shedding with `--overhead`, and 200,000 with 60,000. Each pair takes about two minutes.

| case | seed | time, s | moved | unmoved | agent, MB | busy cores: control, drain | stolen, s |
|---|---|---:|---|---|---:|---|---:|
| shedding | 41 | 0.74 | 9.9 / 59.0 / 76.2 / 99.3 (30.9) | 10.4 / 39.2 / 45.3 / 51.6 (31.3) | 121 | 16.0, 16.0 | 17.2 |
| | 42 | 0.61 | 7.2 / 46.9 / 82.1 / 86.6 (23.7) | 7.7 / 27.3 / 39.7 / 46.4 (23.2) | 119 | 15.6, 15.7 | 2.5 |
| | 43 | 0.58 | 7.3 / 44.2 / 69.6 / 83.6 (22.7) | 7.6 / 22.1 / 23.4 / 32.9 (22.9) | 125 | 15.4, 16.0 | 2.7 |
| 200,000 | 41 | 26.02 | 14.6 / 67.9 / 91.9 / 99.1 (50.4) | 14.2 / 64.0 / 79.1 / 94.7 (38.7) | 179 | 17.1, 20.3 | 10.2 |
| | 42 | 19.49 | 11.3 / 63.3 / 98.3 / 107.4 (52.7) | 11.0 / 62.4 / 77.9 / 102.6 (40.8) | 192 | 17.0, 20.9 | 3.1 |
| | 43 | 18.34 | 10.6 / 47.6 / 56.6 / 88.9 (43.4) | 10.3 / 43.8 / 56.7 / 67.6 (34.2) | 174 | 17.3, 20.6 | 2.8 |
| 60,000 | 41 | 2.98 | 4.3 / 19.5 / 22.2 / 36.1 (14.8) | 4.1 / 17.0 / 20.7 / 22.0 (8.3) | 128 | 6.9, 9.9 | |
| | 42 | 2.80 | 4.0 / 11.4 / 15.6 / 27.3 (12.8) | 3.8 / 9.8 / 14.7 / 14.8 (8.4) | 125 | 6.9, 9.6 | |
| | 43 | 2.54 | 3.9 / 10.6 / 15.0 / 25.6 (12.6) | 3.8 / 9.8 / 10.6 / 12.1 (8.1) | 125 | 6.4, 9.2 | |

- Times include starting the command. By its own clock, the shed took 0.66, 0.55 and 0.52 s. It moved 9,999, 9,998 and 10,000.
- The drains of 200,000 outlasted their 10 s controls, so their stalls are the worst of a longer window.
- With the same traffic for each client, 200,000 keep 17 cores busy and 60,000 keep 7, so the ratio mixes size with load. Against the steady
  runs of 60,000, which keep 15 busy, it is 1.62, 1.38 and 1.10. That misses too.

## Against `baseline`

`--protocols tcp`, through the burst: `baseline` (`8b040f102c30`) and then `6e13bf6a4598`, alternately. A run takes 34 s.

| seed | build | drain, s | moved | unmoved | over 200 ms | stolen, s |
|---|---|---:|---|---|---:|---:|
| 41 | baseline | 6.01 | 64.8 / 181.1 / 219.9 / 246.3 (62.8) | 50.8 / 169.7 / 223.5 / 229.7 (57.9) | 235 | 6.1 |
| | now | 4.53 | 17.6 / 52.5 / 66.2 / 86.5 (26.6) | 15.2 / 44.6 / 51.6 / 56.7 (24.9) | 0 | 2.6 |
| 42 | baseline | 5.24 | 24.5 / 62.0 / 80.0 / 109.1 (37.5) | 21.4 / 55.0 / 68.0 / 84.5 (30.5) | 0 | 1.4 |
| | now | 4.34 | 18.0 / 46.9 / 59.0 / 70.5 (33.6) | 16.3 / 42.1 / 49.1 / 56.4 (26.1) | 0 | 1.5 |
| 43 | baseline | 4.87 | 25.4 / 63.2 / 82.7 / 96.1 (27.8) | 22.3 / 59.2 / 71.0 / 85.3 (24.2) | 0 | 0.4 |
| | now | 4.47 | 17.1 / 44.2 / 56.7 / 86.1 (29.0) | 15.1 / 41.2 / 52.9 / 56.0 (25.3) | 0 | 1.5 |

The ratios of medians are **0.74 for p99** and 0.85 for drain time, and in both the ranges do not overlap. The control's is 0.77, with
ranges that do. The median excess over the control fell from 35.4 ms to 15.2. Seed 41's is 25.9, which would miss the burst's target.

## Against the start of the second round

`fa20f8a4baa9` and then `6e13bf6a4598`, alternately, each with a steady run and then a burst. The stolen time covers both, about 80 s.
No stall reached 200 ms, and no client timed out. The runs marked * outlasted their control, so their window was 20 s against 10.

| traffic | seed | build | drain, s | moved | unmoved | agent, MB | stolen, s |
|---|---|---|---:|---|---|---:|---:|
| steady | 41 | before* | 7.96 | 17.8 / 45.7 / 55.7 / 82.7 (45.3) | 16.6 / 42.2 / 48.6 / 58.9 (40.1) | 156 | 34.7 |
| | | now | 4.81 | 12.8 / 37.3 / 50.9 / 74.6 (25.1) | 12.3 / 31.8 / 47.1 / 53.0 (21.5) | 125 | 19.5 |
| | 42 | before* | 6.91 | 15.0 / 37.9 / 49.6 / 68.9 (25.4) | 14.3 / 35.0 / 45.3 / 45.4 (22.8) | 162 | 15.4 |
| | | now | 4.24 | 9.7 / 28.5 / 37.0 / 48.3 (22.6) | 9.3 / 24.4 / 29.1 / 31.0 (20.6) | 124 | 0.8 |
| | 43 | before | 5.23 | 11.8 / 35.8 / 46.0 / 71.6 (24.2) | 11.3 / 31.3 / 36.4 / 38.5 (21.2) | 171 | 3.2 |
| | | now | 5.02 | 11.5 / 32.8 / 42.0 / 56.0 (23.5) | 11.2 / 26.5 / 33.5 / 33.6 (17.7) | 124 | 8.2 |
| burst | 41 | before | 5.62 | 22.2 / 58.3 / 76.7 / 98.7 (51.7) | 19.8 / 52.7 / 71.9 / 88.4 (47.0) | 155 | |
| | | now | 5.30 | 27.4 / 72.8 / 85.5 / 130.8 (59.2) | 23.5 / 66.0 / 79.7 / 84.5 (51.4) | 126 | |
| | 42 | before | 5.14 | 22.3 / 58.3 / 82.6 / 95.8 (51.5) | 18.9 / 52.8 / 74.2 / 80.3 (48.5) | 157 | |
| | | now | 4.22 | 18.0 / 54.2 / 63.6 / 88.7 (38.7) | 16.0 / 47.4 / 58.0 / 62.2 (36.8) | 127 | |
| | 43 | before | 4.94 | 19.3 / 60.4 / 108.0 / 108.9 (34.9) | 17.0 / 52.6 / 88.8 / 99.0 (33.4) | 160 | |
| | | now | 4.90 | 23.6 / 54.4 / 71.3 / 84.1 (30.4) | 19.8 / 49.3 / 56.2 / 81.1 (27.9) | 167 | |

| ratio of medians | drain | p99 | control's p99 | agent's peak |
|---|---:|---:|---:|---:|
| steady | 0.70 | 0.87 | 0.93 | 0.77 |
| burst | 0.95 | 0.93 | 0.75 | 0.81 |

The gain in memory is plain. That in steady traffic is likely, but smaller than it looks: the host stole more from the older build in two
pairs, and the third differs by 4% in drain time. In the burst we can show no gain, and the median excess over the control rose from 6.8 ms to 15.5.

## The comparison

`make compare`, once, with seed 1, made [the table and the plots](comparison/README.md). The host stole 322 s in its 354, nearly a
whole core, against 0.4 at most in any run above. Relay's control had a p99 of 111 ms and a longest stall of 155.

Relay's drain took 6.9 s, with a p99 of 116 ms. **One connection of the 60,000 stalled for 208 ms**, which is over the target. No client timed out.
The run cannot tell how much of that stall was the move and how much the host. `drop` had the lower p99 (99 ms, against a control of 88), but 258
connections over 200 ms.

## CPU with no drain, after the last fix

Checking each `EAGAIN` ([why](../bugs/flaky-tests.md#a-read-that-hung-at-an-urgent-byte)) added a system call, so `--overhead --window 10s` ran again, alternately.

| seed | `6e13bf6a4598` | `0d48436db572` | stolen, s |
|---|---:|---:|---|
| 51 | **+11.6%** | +10.0% | 185 and 163 |
| 52 | +5.1% | +5.4% | 69 and 23 |
| 53 | +4.5% | +6.8% | 6 and 6 |

Its cost is within the noise. On a host that steals this much, both builds are at or past the 10%.
