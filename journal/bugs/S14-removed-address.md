# S14: a removed node's address could still tunnel

**Found by:** the review of 10ca791.

**How it showed.** After `relay remove gw3`, forged SYNs from its address were still answered by every gateway.

**Cause.** An agent only ever added to its gate's members, so that a store that had lost a record could not cut a front off.

**Fix.** It also takes out every address that the store does not list, when it starts and whenever one leaves. It does not while the store is being restored,
nor on the strength of its own memory. That covers gateways, fronts, and a node that has changed its address.

**Test.** `TestAGateForgetsAnAddressThatHasLeftTheFleet`, in `daemon/agent`, with one agent running and one stopped during the removal.

**Cost.** A front that was removed while it still carried packets is cut off until its daemon has joined again. A gate whose agent is stopped keeps the address until that starts.

**Review.** A second engineer followed a store that is lost while a front's daemon is stopped. Agents put that front back from memory before the store is whole, so it is not cut off.

**An old backup** that lacks such a front could do it, if every daemon had restarted, so that none saw the revision go back. A daemon's memory now has its revision, and empties a store that is behind that
(`TestAnOldBackupCutsOffNoFront`, `TestAMemoryShowsThatTheStoreIsAnOldBackup`).

**One that has been written past that revision** passed, and a front that it listed could tunnel again though it had been removed. But a memory is the members at one revision, exactly.
So a record that the store made before that revision, and that the memory lacks, shows a backup too (`TestABackupThatHasBeenWrittenToLetsNoRemovedAddressTunnel`, which failed before).
It costs each daemon one more reading of the members when it reaches the store.

**One that lacks a front** looked like a later removal, so that front was cut off while its daemon was stopped. Now a front's record comes with an enrolment, which no removal deletes.
A remembered front with none shows a backup (`TestAMemoryShowsABackupThatLacksAFrontThoughItHasBeenWrittenTo`, which failed before). It costs one small key for each front that there has been.
It misses a front of 0.1.0, and one whose name and address the backup had known before. The runbook says to restore none.

**Second review.** No true memory was taken for proof of a backup, through removals, returns under the same name and reminders at the same moment (`TestNoTrueMemoryEmptiesTheStore`).
A member that lags cannot answer these reads; that was only read. But the discarding itself did harm. A daemon that was already following the backup saw every member leave, in a store that seemed whole.
An agent would shut its gate to every front, and forget what it was to put back. A follower now checks the generation before it believes that a member has left
(`TestAFollowerKeepsItsMembersWhenAnotherDiscardsABackup`, which failed before).

**Third review.** That test could pass without its fix, if the watch began late. It now waits for the watch. The enrolment was run against real builds of 0.1.0 and of one between:
upgrades, rollbacks, the older `relay` draining and removing a front, that front's return, and wipes that either build repaired. The store was never emptied.
Unreleased builds that have claim keys and no enrolments would have it emptied once on an upgrade; that was only read.

**What the enrolment costs.** A removed front now leaves one empty key behind, for each name and address that it had, until the store is next lost.
`TestARemovedFrontHoldsNothingUpAndCountsAgainIfItReturns` demanded that it leave none, and failed. It now demands exactly that key, which is looser by that one key.
One marker for all removals would leave none. We did not build it: if it were ever misread, a healthy store would be emptied.
