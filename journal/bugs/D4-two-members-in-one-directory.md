# D4: a second member moved a running one's data away

**Found by:** a tester of stored data. The failed salvage was that tester's lead.

**How it showed.** A member was started with another's `--data-dir`. It took the files for an old copy of its own, and set them aside from under their owner. That breaks P133.

**Cause.** Only the directory of sockets was locked, and that is named after the member. Nothing asked whose the data was.

**Fix.** A member locks its data directory, and also looks for the database's lock, which is all that an older member holds. If the owner is stopped, the database says at which address it ran, and the member refuses another's.
Nor does it set data aside if it cannot save the fleet from it, as on a full disk: it exits, and its unit tries again.

**Tests.** `TestAMemberLeavesAnothersDataAlone` and `TestDataIsNotSetAsideUntilTheFleetInItIsSaved`.

**Cost.** A member on a block-for-block clone of another's disk must have its directory emptied. The error says so.
