# H5: a front took another's name

**Found by:** the review of 10ca791.

**How it showed.** A cloned host replaced the record of a serving front. That one stayed announced but was no member, and 26 of 200 clients hung.

**Cause.** Registering overwrote the address.

**Fix.** It is refused, by name and by address, and the daemon exits with the remedy. It reports nothing until it has registered.
After a loss of the store, a front's memory of itself outranks the others' memories of an earlier name.

**Tests.** `TestAFrontCannotTakeAnothersName`, `TestAFrontTakesNeitherAnothersNameNorItsAddress`. The store's tests gave all of their fronts one address, and now give each its own.

**Cost.** A front whose address changes must be removed first, or take a new name.

**Review.** Reboots, empty disks and losses of the store refused no honest front. But one that was removed while it was cut off, and whose name had been used again, exited and stayed announced,
though it was no member. It now withdraws first (`TestAFrontThatReturnsToFindItsNameInUseWithdraws`).
