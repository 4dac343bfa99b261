# Upgrades reach back one release, and stored data reaches back to the first

**The problem.** About 170 lines, in a dozen packages, served only a fleet that still ran daemons or workers of 63ae1b46 or 10ca791. They doubled two waits in the failure
detector, gave commands a second way to place an order, and were the whole cause of two known issues, A4 and W68c. Nobody could change that code without building those releases.

**The options.**

| option | result |
|---|---|
| Raise `Wire.Oldest` to 3, so that an older fleet is refused | Not taken. `Fleet.Check` would then refuse every store that an older release wrote, and every fleet of 4c1246d1 that has not run `raise-version`. Both must open. |
| Keep the special cases | They cost nothing at run time, but A4 cannot be fixed while a worker of 63ae1b46 is supported: its cargo looks the same whoever set the zero. |
| Delete them, and leave `Oldest` at 1 | Taken. |

**What it costs.** Nothing refuses a daemon of 63ae1b46 in a fleet whose wire version is still 1. Its gate keeps a lease for up to twice as long as this build waits.
The guide and the changelog therefore have such a fleet go through 4c1246d1 and `raise-version`, which does refuse it.

**What stayed, and why.** The note of `relay host drain` looked like upgrade code, but it is also what a host has if no daemon has started since its boot. The count of keys
in `sameHistory` stays too, since it costs one number and guards against a store that somebody has edited.

**The test.** `TestAFleetOfTheLastReleaseIsUpgradedUnderLoad` now starts from 4c1246d1. It also restarts daemons in place, forwards and back, since that is the upgrade now.
The tests of the deleted cases went with them.
