# V52: a backup was believed if the daemons were stopped

**Found by:** a reading of the store's reference, which admitted it. A tester then reproduced it.

**How it showed.** A store of one was put back from a backup, and started some seconds before the daemons. A gateway with clients then showed as `drained`. That breaks P219.

**Cause.** A daemon knew a backup by its lower revision. But expiring leases and other writes soon take a backup past that.

**Fix.** Every change of the members already had a random stamp. A daemon now remembers the last, and asks the store for it at that revision. If that is compacted, the store must have the same stamp still, or more changes than the daemon counted.

**Test.** `TestABackupIsNotBelievedThoughItHasCaughtUpInRevisions`.

**Cost.** One more read at a daemon's start. It still stood if every node had rebooted too, [until memories went to disk](V53-a-memory-that-ends-with-the-boot.md).
