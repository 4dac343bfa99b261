# O21: a host's old disk undid an operator's drain

**Found by:** a tester of the operator's tools, under systemd.

**How it showed.** A drained host was put back to a snapshot that had been taken after a `poweroff`. Its boot undrained and filled it, and 30 of 90 clients went with its next power-off. That breaks P41.

**Cause.** The disk said that a shutdown had drained it, and any earlier boot passed for the last one.

**Fix.** The disk now has the node's own record. If the store has a later incarnation of that gateway, or a later key of that front, its orders are unknown, as with an empty disk.

**Tests.** `TestADiskFromAnEarlierShutdownUndoesNoOperatorsDrain`, `TestOnlyALaterKeyShowsThatAFrontsDiskIsOld`.

**Cost.** One read after a boot. Such a host needs `relay undrain`, unless a roll has it out. If the store loses its contents at the same time, nothing shows that a gateway's disk is old: that is V52.

## O21b: a snapshot from earlier in the same boot

That has the right incarnation, so nothing showed that it lacked an order.

**Fix.** The store already kept an operator's order for a host that was off when its zone was drained, and gave it to the host before a roll or a boot lifted its own. It now keeps every operator's order, until an undrain, a cancel or a removal.

**What lost.**

- A count of orders in the node's record. It is a new field in two kinds of record, and a new rule for restoring them.
- To write the order before the drain begins, when the store has just answered. A front drops the order of a host that it sees serving, and would race with that.
- To fail every drain that cannot write it at its end. A drain is promised to finish without the store. So it waits half a second, and insists only if a roll or a shutdown has the host out.

**Test.** `TestADiskFromEarlierInTheSameBootUndoesNoOperatorsDrain`, which puts the snapshot back twice.

A drain that lost the store at its end could still be undone. That was [Z20](Z20-an-order-that-missed-the-store.md).
