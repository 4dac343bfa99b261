# O21: a host's old disk undid an operator's drain

**Found by:** a tester of the operator's tools, under systemd.

**How it showed.** A drained host was put back to a snapshot that had been taken after a `poweroff`. Its boot undrained and filled it, and 30 of 90 clients went with its next power-off. That breaks P41.

**Cause.** The disk said that a shutdown had drained it, and any earlier boot passed for the last one.

**Fix.** The disk now has the node's own record. If the store has a later incarnation of that gateway, or a later key of that front, its orders are unknown, as with an empty disk.

**Tests.** `TestADiskFromAnEarlierShutdownUndoesNoOperatorsDrain`, `TestOnlyALaterKeyShowsThatAFrontsDiskIsOld`.

**Cost.** One read after a boot. Such a host needs `relay undrain`, unless a roll has it out. If the store loses its contents at the same time, nothing shows that a gateway's disk is old: that is V52.

**Still open: O21b.** A snapshot from earlier in the same boot has the right incarnation, so nothing shows that it lacks an order. `TestADiskFromEarlierInTheSameBootUndoesNoOperatorsDrain` is expected to fail.
Nothing was built. A fix would keep a count of a node's orders in its record in the store.
