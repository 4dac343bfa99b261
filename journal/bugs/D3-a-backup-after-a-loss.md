# D3: a backup was believed after an empty start

**Found by:** a tester of stored data.

**How it showed.** The store lost its disks, started empty, was filled by the daemons, and was then put back from a backup. Drains reverted, and a live gateway that the backup had as dead retired its gate. That breaks P219.

**Cause.** Generations are random, so a daemon took any other than its own for a later one.

**Fix.** Each generation lists those that came before it, among the members, so every daemon remembers them, even one that has booted since. A daemon empties a store whose generation is on that list.

**What lost.** Generations that are ordered by a number or the time. An older release, or a stale memory, would begin one that seems earlier, and a good store would be emptied.

**Test.** `TestABackupFromBeforeALossIsNotBelieved`.

**Cost.** One key for each loss, for good.
