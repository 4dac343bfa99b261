# E14: a full link ended legs, and so reset their clients

**Found by:** chaos, with `--edge --only queue`. Three runs of four had resets.

**Cause.** TCP ends a connection after 7.5 s if it has nothing in flight and the queue keeps refusing it, so the gate puts a second try first.
It noted first tries by the far end's address and port alone. All legs to one backend had one place, and overwrote each other's notes. We found that by reading.

**Fix.** The place depends on both ends.

**Test.** `TestTheSecondTryOfEachLegToOneBackendIsSpared`.

**By chance,** two connections could still share one of the 65,536 places. So a socket that has ever had to try again also has a note of its own (`TestASecondTryIsSparedThoughAnotherConnectionHasItsPlace`).
That costs it about 300 bytes, which is why the others still share.
