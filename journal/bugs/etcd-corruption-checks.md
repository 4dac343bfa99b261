# A member of the store served corrupt data for ever

**Found by** a model that read etcd's documents beside the code. They advise checks for corruption, which are off by default, and `relay store` left them off.

**How it showed.** We overwrote 27 bytes of one value in a follower's database. It served the wrong value, and nothing noticed: that file has no checksums for its values.

**Fix** (`embedded/corruption.go`). etcd's comparison of hashes after each compaction is on. Its alarm makes every member refuse every request, so turning it on alone would have let one bad disk stop the store until an operator came. The member that the alarm names now sets its data aside and joins as new, and the others remove it and clear the alarm.

**What lost.**

- To leave the removal to the corrupt member. If that is down, the alarm stays. Nor could it start again, since vetting its disk needs the others to commit a write.
- etcd's check at start. It waits for each silent member in turn, and stops the process where `vet.go` would replace the disk. The next compaction finds the same faults.
- The periodic check of the whole database. It hashes everything a second time, and a compaction already reads it all every minute.
- To clear an alarm that names nobody, which etcd raises if no majority agrees. The store would serve data that is known to be wrong somewhere. It stays stopped, and the log says to empty it, which the fleet survives.

**Test.** `TestAMemberWhoseDataHasRottedIsReplaced`, on a fleet. The alarm that names nobody has no test.

**Limit.** A member serves its wrong data until the next compaction, up to about two minutes after the next write.
