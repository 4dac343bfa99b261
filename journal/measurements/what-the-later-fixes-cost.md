# What the later fixes cost a drain

    relay lab bench --floor=false --burst=false --round 10s --window 10s --seed 9142

60,000 connections on 32 cores, with 63ae1b46 and 6a378a26 in turn. The hypervisor was busy, so only the last three runs say anything about Relay. No run had a reset, a FIN or a login.

| in order | stolen in the two windows, s | time to empty, s | p99 stall (the control's), ms | CPU for a move, µs |
|---|---:|---:|---:|---:|
| 63ae1b46 | 1,939 | failed after 120 | 4,806 (2,398) | 16,056 |
| 6a378a26 | 148 | 20.1 | 206 (62) | 944 |
| 63ae1b46 | 582 | 82.6 | 1,029 (215) | 2,890 |
| 6a378a26 | 6.5 | 11.8 | 80 (55) | 670 |
| 63ae1b46 | 3.2 | 14.3 | 91 (38) | 685 |
| 6a378a26 | 1.1 | 6.2 | 77 (38) | 562 |
