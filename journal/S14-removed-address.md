# S14: a removed node's address could still tunnel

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

The reverse cannot be told from a later removal, and the store keeps its history for only a minute. So if such a backup lacks a front whose daemon is stopped, that front is cut off until the daemon starts. The runbook says to restore none.
