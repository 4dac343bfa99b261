# H9: the store hung without a majority

**Found by:** the review of 10ca791.

**How it showed.** With two disks of three wiped and all three restarted, the store never came back. SIGTERM did not end a member that had
never had a majority. A member that restarted between two that could not hear each other waited for ever for them to elect a leader.

**Cause.** etcd's `Close` waits until the server is ready, which takes a majority. And two running members were taken to need no third.

**Fix.** A server that has not caught up is stopped with `HardStop` first. If the others elect nobody for 4 s, the member asks each what is
in its log now, and starts. Simply starting would bring L10 back, for it might vote for the one that lags. So until it has caught up,
its doors are open only to those with the best log. If one that it shuns is elected anyway, it stops and is vetted again.

**Tests.** `TestAStoreThatNeverHadAMajorityStopsAndGivesUpItsData`, and "a snapshot between two that are cut" in
`TestAStoreOnAnOldDiskLosesNoWrite`. Both fail without the fix. `TestAMemberThatMayHaveForgottenHearsOnlyTheBestLog` has the rule.

**Cost.** Port 2381 has a second page, `/log`. A member of 0.1.0 lacks it, and is waited for as before.

**What is left.** A member whose files are a copy still waits for such a cut to heal, and so do all three if they all restart during it.

**Two disks lost, and every host rebooted.** The last disk was set aside, since it may lag, and the fleet needed `relay init`. But restoring already copes with stale memories. So the member now reads the layout, the members
and the highest epoch from that data, keeps them in `salvage.json`, and offers them as a daemon would if the store stays empty for 5 s. `TestOneGoodDiskRestoresAFleetThatHasAllRebooted` now waits for the fleet,
where it took the store's first answer for its last. The cost: a drain that the disk had missed is forgotten, and to start a new fleet you must empty every member.

**Review.** If the member with the best log went down or lost its disk before the election, the newcomer shunned the only other one for good, and said nothing.
It is now vetted again: `TestAMemberIsVettedAgainOnceTheBestLogIsGone`.

**Review of the last disk.** A member that read a torn copy of its database panicked before it had set that aside, and so at every start. That is now only a warning: `TestADamagedDatabaseIsOnlyAnError`.
A disk that had missed two drains and a removal restored the store while every daemon was stopped. The daemons put all three back, and no client was lost. Restarts of every daemon and member then emptied nothing.
