# V25: with one member down, a restart of a second stopped the store

**Found by:** a reading of the store's reference, which admitted it as the cost of L10. A tester then reproduced it.

**How it showed.** One host of three was off, and another's `relay store` was restarted. No drain ended until the first was back, though two members ran on good disks. That breaks P105.

**Cause.** The restarted member might have been rolled back, and have forgotten a write that only it and the silent one had. L10 held that no rule can tell.

**Fix.** That is so of the disk, but the host's memory outlasts a process. All that etcd sends passes our doors. Before it does, the member notes in `/run` where its log ends. If the log still has that record at the next start, it has forgotten nothing, and does not wait.

**What lost.** A note that is written at the exit misses a SIGKILL. One that is written every 100 ms misses the last writes. The files' times do not show a copy that is made in place.

**Tests.** `TestASecondMemberRestartsWithoutTheThirdUnlessItsDiskWentBack` and `TestABookmarkShowsALogThatLacksOneWrite`.

**Cost.** One small read for each message that etcd sends, and one write to memory if the log has grown; not measured. The code knows how etcd frames its log, which the second test checks. After a reboot the member still waits.

**The first fix was undone.** Its tester lost a confirmed write with it, 2 runs of 2. A member on a rolled-back disk starts only because a third is waiting, and will stay out. With this fix the third started as soon as the best one went silent, and the two elected a leader.

**The second.** A member whose log is unbroken starts at once, and never says that it waits. To the others it is then one that was paused, which they already allow for. One that does say so first deletes its note. That tester's case now keeps its write.

**What is left.** After a reboot the note is gone. A disk that was rolled back is then bit for bit one that was not, and only the silent member can tell them apart. So it waits (`TestAMemberWhoseHostHasRebootedStartsWithoutTheThird`).
