# A state is built once

**The problem.** A target read each state twice: in the check before its vote, and again to restore it. Both built everything. For a TLS WebSocket of Tidewater's that was three
AES-GCM ciphers, and twice a protobuf with four objects for each topic. With the garbage, it was about 20 µs of the target worker's 85.

## The options

1. **Keep what the check made.** `CheckState` returns only an error, and is part of a released interface. Each layer and the application would need a new call to pass a value from the check to `Accept`,
   through wrappers that users write. A move that is called off would have built it all for nothing. This was not built.
2. **Have the check build nothing.** It needs no new interface, and leaves only a second scan of bytes that are in the cache. This was chosen.

## What each change gained

The figures are µs for each connection, from profiles of the drain that is described in [batches on the worker link](batches-on-the-worker-link.md). Two thirds of its connections have TLS.

| change | before | after |
|---|--:|--:|
| The check: Tidewater's scans its state, and that of `relaytls` asks once for each suite whether its cipher is allowed | 6.8 | 1.6 |
| `relaytls` builds a cipher at its first use | 3.9 | 0.9 |
| Tidewater decodes by hand, straight into `fanout`'s positions | 3.2 | 2.2 |
| Tidewater encodes by hand | 2.2 | 1.0 |
| The target's collector and allocator, from all of these | 23 | 14 |

A cipher that is used is still paid for, at about 1 µs, but outside the freeze. Most subscribers send too seldom to need the one for input during a drain.
`BenchmarkMove` in `relaytls` saves, checks and restores one connection. It went from 7.5 µs, 19 objects and 6,160 bytes to 3.0 µs, 5 objects and 896 bytes.

No format changed. Tidewater's state is still the protobuf of 0.2.0, and a test holds it to bytes that the generated code wrote.

**A surprise.** `worker.CheckLayer` recognizes a layer's check by having it refuse version 0. It did so at every move, and each refusal was formatted with `fmt.Errorf`. That error is now made once.
