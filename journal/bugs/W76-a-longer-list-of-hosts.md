# W76: a longer list of hosts split the store

**Found by:** a tester of the operator's tools.

**How it showed.** A fleet of web1 to web3 was set up again with app4 and app5. Every command exited 0. At its next restart web1's member discarded its data and founded a second store with the new hosts,
while the other two kept the first. Drains then failed. No client was lost. That breaks P61.

**Cause.** The store is the first three hosts by name, and nothing compared that with the members that a host already had.

**Fix.** `setup` refuses, before it changes anything, a list that still has a member of the store, but no longer among its first three. To refuse every change would also stop a mistyped address being put right.

**What failed.** The first fix read the members from the host's `relay.yaml`, unless that had been edited. Its tester added a comment, and split the store again. They now come from the files that `setup` wrote last time, so there is no check if those have been deleted.
That tester also grew a fleet of one host to three, once. The first member discarded its data at its next restart, and the daemons restored it.

**Tests.** `TestTheFirstPageOfTheGuide` has a new step, which fails without it. See also `TestANewHostPushesNoMemberOutOfTheStore`.

**Cost.** New hosts need names that sort last.
