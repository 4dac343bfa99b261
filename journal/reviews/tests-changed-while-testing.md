# Tests that were changed while the new work was tried

A model that made none of these changes read them, against 716d1b6e and against each test's last form. It ran nothing.

| test | as strict as before? |
|---|---|
| `TestAMoveDoesNotRestartTheIdleTime` | **No.** Its assertions are the same, but the kernel's time of delivery is now faked on the target too. A restored socket's times begin again, and only one condition in `SinceDelivery` keeps that from restarting the idle time. Without that condition the test would still pass, and no other test covers it. The target should use the real function after the move. |
| `swellingGateway`, which now reports `Moved` | Yes. A real gateway reports it too, and no bound or assertion changed. A drain with a deadline now gives no way until 64 have moved, which is meant. |
| `TestNorIfTheKeyHasNotChangedSinceItsRemoval` | Yes, for the case with a stale memory. It makes the same write to the store that `remove` made, with the same faults and the same check. **The plain case is not restored:** `TestARemovedGatewayGetsNoLeaseAfterTheStoreIsLost` still passes by the new key alone. A removal that is forgotten unless a second memory arrives would go unseen. The new test has not been seen to fail on broken code. |
| The simulation's `excuseGreeted` | Stricter than at 716d1b6e, which excused every client of that gateway, and than the excuse in `noteGreeting` that it replaced. It is looser than having no excuse, which was tried in between. It goes by bytes, so it also covers a finished handshake on which no byte was sent or acknowledged. An excuse lasts, so a wrong reset of that client by another gateway would go unseen, as after any death. |
| "all are dropped", in `routing` | **No,** since the rule was loosened on purpose. It demanded a doubt, and now does so only until every front has listened. Where no probe passes, a drain can exit 0 though a router lacks another route to an idle address. That is listed as V32. The case is new since 716d1b6e, so nothing older was eased. |
| "late backlog", in the worker's exits | **No.** It had to pass, and is now an expected failure, because its fix was taken out. The loss is real, and is listed as V13b. The test still demands a reset, so a cut stream cannot end cleanly. The case that passes closes the listener twice, which is a weaker promise. Both are new since 716d1b6e. |

## Changes that no other review names

| test | verdict |
|---|---|
| `kernels/TestSuites` reserves 12 cores, where it had 8 | Its guests, limits and assertions are the same, but less runs beside it. That could hide a failure that needs starved processors. No reason was recorded. |
| `TestSeedsThatHaveFailed` | **Weaker, though it was not edited.** The planners, and the event that follows a worker's end, draw from the same dice. So its 14 seeds very likely no longer give the schedules that failed. Its comment allows for that, and leaves each cause to a test in the core. |

Every other change to an existing test in `lab/test`, `lab/audit`, `lab/chaos` and `lab/sim` is named in a review, or only follows the product's code.
