# The speed of each interface

Only Tidewater and the parked echo had been timed. `BenchmarkInterfaces` in `lab/bench` drains one echo service that is written against each interface.
Unless a table says otherwise, these are single runs on four cores of a busy machine, so only large differences mean anything.

| interface | connections | state | the workers' CPU for a move, µs | all processes |
|---|--:|--:|--:|--:|
| `read` | 7,500 | none | 91 | 506 |
| `relayhttp` | 7,500 | none | 86 | 342 |
| `python` | 60,000 | 100 B | 240 | 694 |
| `relay-proxy` | 6,000 | its own | lost in the noise of serving | 523 |
| `relayws` | 4,000 | 100 KB | 1,162 | 3,501 |

With 60,000, `read` and `relayhttp` stalled for 0.7 to 10 s there. For `read` the clients were themselves as late, so the four cores were full. `relayhttp` was not traced.

## The worst gap: a large state

With 1,000 connections of 100 KB, clients stalled for 160 to 510 ms at p99. Each layer copied the state into fresh memory, and so did `Handoff` and both ends of both links.
Page faults took three times as long as the copies. Those buffers now come from `internal/scratch`.

| `relayws`, 100 KB, one pair of runs in turn | before | after |
|---|--:|--:|
| from `Save` to the link's queue, µs, by `perf` | 180 | 87 |
| the source's workers | 535 | 147 |
| all processes | 3,501 | 2,359 |

The machine was quieter in the second run, which may explain a third of the last row. Passing a list of slices down the layers would save the copies too, but would change `Handoff` for every wrapper.

The pace now counts bytes, so such a handoff has about 8 connections, and freezes them for 20 ms. A move then costs 1,900 µs: gRPC and TLS between the agents about 450, the workers 300,
the store 200, and the agents' copies, their page faults and collections 290. Most of the rest is what any handoff costs, shared among so few.
