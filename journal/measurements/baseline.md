# The baseline

The tag `baseline` is commit `8b040f102c30`, the first to drain 60,000 connections within the promises on three seeds.
Later versions are measured against it with `relay lab bench --protocols tcp`.

These runs were on an otherwise idle 32-core virtual machine (AMD EPYC, Linux 7.3), which held the clients, the router, the
fronts, the store and all gateways. No run had a reset, a FIN, an extra login or a wrong, missing or repeated delivery.

`relay lab bench --seed N`: 60,000 connections and 6,000 bystanders, plain TCP, drained through a burst. Stall is in ms.

| seed | drain | p50 | p99 | p99.9 | max | control p99 | bystanders' p99 |
|---|---|---|---|---|---|---|---|
| 1 | 5.47 s | 28.2 | 73.2 | 93.3 | 135.7 | 63.7 | 67.6 |
| 2 | 5.63 s | 28.8 | 72.0 | 101.3 | 116.2 | 45.5 | 68.6 |
| 3 | 7.35 s | 78.4 | 179.4 | 212.5 | 296.6 | 46.4 | 152.5 |

Seed 3 is the one to remember. The machine's host took 73 CPU-seconds away from it, against 7 and 11 in the other two,
and 134 connections stalled for over 200 ms.

`relay lab bench --connections 10000 --fronts 40 --steering-skew 2s --churn 300/s --capture --seed N`. In each run the capture saw
about 10,290 connections change sender, and never two senders at once.

| seed | drain | p99 | max | control p99 | p99 of clients that came and went |
|---|---|---|---|---|---|
| 4 | 3.04 s | 31.4 | 60.7 | 10.9 | 14.3 |
| 5 | 3.37 s | 37.6 | 70.2 | 22.2 | 24.2 |
| 6 | 3.15 s | 26.2 | 42.3 | 13.7 | 14.4 |

## What came just before

`86c9219a4289` passed on two seeds of three: p99 250, 151 and 137 ms, against controls of 186, 67 and 69. Relay did not change
between the two commits in any way that matters. The workload did. That version put the burst on top of 2 KB/s, so the
average was 3 KB/s, and in the burst the machine was full before any drain began. `bench-workload.md` has the details.
So the baseline meets the promise at Tidewater's stated traffic, with little to spare on this hardware.
