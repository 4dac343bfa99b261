# The tests that lanes and streams changed

A model that made none of these changes read their diffs against 4c1246d1.

| test | verdict |
|---|---|
| `malformedFromPeer` | Stricter. It keeps its cases, with the certificate that roles now demand, and adds three on a stream |
| `FuzzMessages` | As strict for wire 4. An Envelope no longer reaches the core in it, but `FuzzDecodeMessage` still has that decoder, and both use the same checks |
| `TestADrainAsksAStalledServerForNoMoreUntilItWakes` | Stricter, since its bound is two of a smaller `pace.Batch` |
| `TestAFloodMakesHandoffsSmaller` | Its bound is unchanged, and it still joins a handoff of the size in use |
| `play`, in the drain's tests of pace | Only split in two |
| `TestFewerAreFrozenAtOnceWhileFreezesAreLong` | Replaced with the window. The model of hosts bounds both rate and freeze, and `TestABadStartDoesNotSetThePace` has the recovery |
| `TestALateDrainGoesFasterButDoesNotSwampHostsThatAreFull` | Its successor let a freeze pass the longest budget by a tenth. **The old bound is restored,** and passes |
| `TestRefusalsDoNotWidenTheWindow`, `TestConnectionsWithMuchStateMoveFewAtATime` | As strict, and stricter: 512 KiB for 1 MiB |

The reader made one change of its own, which nobody else has read. `swellingGateway` now says how many connections each handoff moved, since a drain gives way only once it has seen its speed. No assertion changed.
