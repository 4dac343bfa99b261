# O2, O3, V18: a second `setup` split the store, or left it a member short

**Found by:** a tester of the operator's tools. V18 was admitted in the entry for W76.

**How it showed.** Each exited 0. A list without the first three hosts founded a second store (O2), as did new names that sorted first, once the tickets had been deleted (V18). A member's replacement at a new address never joined (O3).

**Cause.** W76's check covered one change of the list, so that a mistyped address could still be put right. But the members know one another by address, and nothing moves one.

**Fix.** `setup` and `join` compare every setting with the last run, and refuse any other set of addresses for the store. They read the host's own files as well as the tickets.
They also refuse to rename this host, to drop one that is still in the fleet, or to swap keepalived and BIRD. A new `--grace` was written and not used, so `join` now restarts the front for it.

**Tests.** `TestASecondRunIsRefusedWhatItCannotCarryOut` and `TestAStoreOfOneDoesNotGrow`.

**Cost.** A member's replacement needs its address, and a fleet of one or two hosts cannot grow by `setup`. A mistyped address takes starting over, which the guide shows.
