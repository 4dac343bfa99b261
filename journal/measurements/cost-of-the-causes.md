# What removing the causes cost a drain

The [fixes by cause](../bugs/README.md) were not meant to change speed. `relay lab bench --burst=false --seed 7101` ran on 63ae1b46 and on ae76bf27 in turn, on a 32-core virtual machine that ran nothing else, in this order.

| build | stolen, s | drain, s | moved, p99 (control), ms | µs a move | of which the agents | µs a delivery | |
|---|---:|---:|---|---:|---:|---:|---|
| 63ae1b46 | 1,928 | over 120 | 1,374 (1,269) | 5,576 | 3,442 | 57 | **failed**, with 47,725 moved |
| ae76bf27 | 416 | 17.9 | 282 (98) | 658 | 448 | 58 | **failed** on the stall |
| 63ae1b46 | 192 | 8.3 | 66 (114) | 502 | 345 | 55 | |
| ae76bf27 | 47 | 11.0 | 62 (41) | 654 | 362 | 53 | |
| 63ae1b46 | 4 | 5.7 | 60 (37) | 481 | 308 | 52 | |
| ae76bf27 | 12 | 6.7 | 104 (32) | 567 | 334 | 53 | |

No run had a reset, an extra login or a wrong byte. The host was too noisy to rank the builds, but in both quieter pairs the new one was slower, and a move cost 18 to 30% more.
That is not traced. Among the additions are a `bind` and a `TCP_INFO` for each socket, TLS between the lab's workers and their log, and the padding of the lab's frames.

## On a quiet host

The same with `--seed 7202`, and 6455c27e. Under a second was stolen from each run, and all passed.

| build | drain, s | moved, p99 (control), ms | µs a move | µs a delivery |
|---|---:|---|---:|---:|
| 63ae1b46 | 7.5 | 124 (78) | 671 | 48 |
| 6455c27e | 4.4 | 90 (33) | 508 | 48 |
| 63ae1b46 | 4.7 | 56 (28) | 509 | 50 |
| 6455c27e | 4.2 | 54 (32) | 507 | 50 |
| 63ae1b46 | 4.3 | 53 (29) | 477 | 52 |
| 6455c27e | 4.2 | 76 (39) | 481 | 50 |

So the higher cost above was probably the noise. These runs show neither a gain nor a loss.
