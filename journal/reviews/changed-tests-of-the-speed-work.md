# Tests that changed with the work on speed, and the fixes beside it

A model that made none of these changes read the difference of every changed or deleted test from 178e3eab to c5810062. It ran only the first below, so the other verdicts are by reading.

## Mended

| test | what it had lost | what was done |
|---|---|---|
| `TestADrainOnNoticeBeginsAtOnceAndUsesTheTimeThatItCanSpare` | Its text was the same, but it no longer reached the rule, since it ended no handoff. Once it did, it failed: the last of 60,000 began at 9.0 s of 15, and it allows 7.6 | The product was wrong, and is fixed. The test ends its handoffs, and keeps its bound |
| `TestUpgradingTheKernel` | `relay doctor` ran ahead of the guest's workers | That is undone |
| `TestAnExchangeMovesAfterEveryByte` | No move fell inside a request's chunk | One does again |

## These check less

| test | how |
|---|---|
| the tests of guests under clients | Their emulator now comes first on its cores, as it was meant to. Their checks are the same |
| `TestTenThousandMoves` | Its three cases are three tests, each with its own guest and limit for hangs. Their bodies and bounds are the same |
| `TestADrainGoesRoundATargetThatStaysAway` | It demanded the exit 0 that was bug R4b. It now demands that error if the drain counts any connection as unconfirmed, so a wrong count with the matching error would pass |
| `TestGivingWayRunsAGoroutineWhoseInputHasCome` | Five inputs of 100 have no bound, and the others a tighter one |
| `TestMovesDoNotRestartTheTimeForAHead` | It pauses between moves, so it no longer shows that a client who is moved without a pause gets its 408 |

## As strict, or stricter

The expected failures of M4, M5, M1b and R4b are now ordinary tests, with the same checks or more. `TestTinyMaps` has its two waits back. The tables of `http1` no longer demand `Connection: close` for chunks or a small body, which is the fix of J40.
`TestASourceThatIsNotFencedIsCaught` is unchanged, but [its planted bug is now visible to its fault](../bugs/T44-a-pause-that-could-not-see-its-bug.md). Another model read that. The judge and its demand are the same, and only `pause-source` uses the survey's handoffs.
One mutation outlived its test once M1b was fixed, since the planner then reached the same end by another way. It has a new test, of a drained gateway, which that reader did not see.
The rest changed only in their set-up, arguments or helpers.
