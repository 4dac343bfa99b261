# D7: a removed front came back after a wipe

**Found by:** a tester of stored data.

**How it showed.** A front was removed while another's daemon was stopped. The store was wiped, and that daemon, once started, put the front back. That breaks P132.

**Cause.** A gateway's removal leaves a record, which the daemons remember. A front's left none.

**Fix.** It now leaves the address and the serial of the front's key. That outweighs any memory of the front up to that serial, whichever comes first. A front that really returns takes a higher one, so a stale memory of its removal does it no harm.

**Test.** `TestNoStaleMemoryUndoesAFrontsRemovalOrItsReturn`.

**Cost.** The daemons remember the last 256 removals. A `relay remove` of 63ae1b46 leaves no such record.
