# The fifteenth check of the promises, and its testers

The product was bf41dc73, a few small repairs before the last. The host's load was 100 to 190, so the 200 ms was mostly not judged.

| check | result |
|---|---|
| the outside checker, 31 rounds, seed 460911 | 30 held. `paced` broke P39 for 4 clients |
| its `one-way`, seed 183611, and `deadly`, seed 665776, which had each broken once | held |
| the scripts of the bugs that were open at 63ae1b46 | 105 of 108 held. E3 (twice) and E8 are open. V25's held, but its fix was then undone |
| the scripts of bugs fixed earlier | 69 of 69 held |

**`paced`.** Four clients connected while gw3 was frozen, and were next seen on a third gateway, during a drain of gw3 that began 0.6 s after it was back.
That fits two moves with no segment between them: back to gw3, and on by its drain. The checker looks for one. No log shows the two, so this is a reading and not a proof. No byte was lost.

## What the testers found

All were models that had written none of what they tried.

| who | found |
|---|---|
| three on the product before this round's fixes | 11 in the core, 5 in the proxy and the edge, and 3 in the operator's tools. Two of the proxy's were regressions in plain use |
| five on the fixes | 16 regressions, 4 fixes that were incomplete, a test whose file had been overwritten, and four that had been loosened |

Most of those regressions came from taking a limit away that something else had leaned on, as with [A1](../bugs/A1-input-after-close.md).
One fix was undone, since it lost a write ([V25](../bugs/V25-a-second-member-restarts.md)). H50b, E4b, K50b and K52c stay as the price of fixing worse bugs, and so does the refusal of a publisher that has no secret and does not wait for its answer.
No new tester has tried the last repairs, of A1, E5 and K50.
