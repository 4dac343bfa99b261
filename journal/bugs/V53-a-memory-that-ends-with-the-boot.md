# V52, V53, O11b: what a node remembered ended with its boot

**Found by:** a reading of the store's reference, and of the entries for V52 and O11.

**How it showed.** If every node had rebooted, a backup was believed (V52), and so was the lagging data that a member had set aside (V53). A drained gateway came back serving, which breaks P41.
A host that rebooted in its zone's drain did so too if the store was wiped (O11b). Any loss switched balancing off.

**Cause.** A daemon's memory was only pinned. An order for a host that was off was in no memory at all.

**Fix.** Each daemon also writes its memory to its disk, in the background, and a drain waits up to a second for that. After a boot it gives the store that memory before it joins.
The orders are now among the members, which every daemon remembers. The switch comes back if no memory has it off.

**What lost.** To let a disk found an empty store would make it impossible to start over with `relay init`. To let it add members to a store that is whole again would bring back hosts
that were removed while this one was off. So there it speaks only for its own drain.

**Tests.** `TestNoOrderOfWipeRestoreAndRebootUndoesADrain`, which has seven orders and real agents, since the simulation has no backups; `TestAFleetThatHasAllRebootedBelievesNoBackup`,
`TestADrainOutlivesARebootOfAllAndAStoreThatIsRestoredFromOldData`, `TestAZonesDrainOutlivesABootAndTheLossOfTheStore`, `TestBalancingOutlivesALossIfEveryMemoryHasItOn`.

**Cost.** A synced write for each change of the members; an agent gathers routine ones for 2 s. The hash key is now on each node's disk, beside the certificate that could read it.
Where memories differ, a host that has rebooted stays drained, and needs `relay undrain`.

**What is left of V52.** If every node's disk goes back with the store's, the fleet is bit for bit one that was powered off at that time, so no rule can tell (`TestADrainOutlivesEveryDiskGoingBack`).
Relay cannot keep an etcd of your own from voting on an old disk, and `--wait-for-all=false` is the operator's word that none is old. The fleet then notices, and writes the contents again.
No daemon follows a roll's turns, so those are lost: a stopped roll runs some hooks again, which they must allow.

**A regression, found by a tester.** One flipped bit in that file made a healthy store look like a backup, and a boot emptied it. The file now has a checksum (`TestAMemoryIsRecalledOnlyIfItIsWholeAndOfThisFleet`).

**Another.** A disk that had been off brought back a zone's order that was lifted, so a later reboot left that host drained. The fronts now drop the order of a host that serves (`TestAMissedOrderIsDroppedOnlyIfItsHostServes`).
