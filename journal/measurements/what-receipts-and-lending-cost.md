# What receipts and lending cost a drain

Receipts make a drain begin with its smallest batch, so it should start more slowly. `4c1246d1` and `6395636a` ran in turn on one otherwise idle machine of 32 cores, with the seeds 7101 to 7103 and
[the documents' commands](../../docs/measurements.md). The second has receipts, lending and the new rule for handshakes together. They were not measured apart.

| | `4c1246d1` | `6395636a` |
|---|---|---|
| 60,000, steady: time, s | 3.74, 2.93, 3.33 | 3.31, 3.47, 3.34 |
| p99 stall (the control's), ms | 59 (27), 66 (28), 57 (24) | 62 (26), 58 (30), 58 (27) |
| CPU for a move, µs | 435, 379, 420 | 423, 449, 418 |
| stolen, s | 0.3, 0.3, 0.1 | 0.2, 0.2, 0.2 |
| through bursts: time, s | 6.14, 4.63, 4.71 | 5.06, 4.64, 4.85 |
| p99 stall (the control's), ms | 180 (177), 70 (70), 73 (89) | 89 (74), 87 (60), 73 (124) |
| stolen, s | 9.4, 0.5, 0.5 | 0.7, 0.5, 0.8 |
| shedding 10,000: time, s | 1.16, 0.65, 0.58 | 1.13, 0.71, 0.65 |
| stolen, s | 3.6, 0.05, 0.05 | 0.14, 0.03, 0.08 |

A whole drain is no slower, as far as three runs can show. Shedding took 0.06 and 0.07 s longer in the two pairs with no stolen time, which is about what the slow start should cost.
The first shedding was slow in both builds. The old one had time stolen and the new one did not, so its 1.13 s is not explained. No run had a reset, an extra login or a wrong byte.
