# Z16 and Z17: members of the store that a command did not see

**Found by** models that gave `--store` only one of three members.

**Z16.** `relay remove` revoked the role of a running member on the removed gateway's host. After two such removals the store had no majority.
A member counted as running only if it had just served a read, which one that is unlisted or paused has not. Now the command connects to that host's ports, which a paused member's kernel answers, and asks another member whether it has a link to it.
If it cannot ask, it fails. The check of certificates before a raise also asks the members that `--store` lacks.

A member that is silent to the command and to the other members still loses its role. It cannot be told from a host that is off, which is how a stolen host is to be removed. The store has a majority without it, or the write would fail.

**Z17.** A drain exited 0 for a host that ran two members whose names did not resolve. It supposed one such member on each host. Two on one host need two ports, so it now supposes one for each peer port, also beside a member that is known.
Supposing them all to be there would have failed every drain of a fleet whose store is behind a balancer.

Reading for the kind showed that a member's page which could not be reached counted as an empty one. That is now an error.

**Tests.** `TestARemovalSparesAMemberThatIsPausedAndUnlisted`, `TestAMemberOnNoKnownHostCountsAsOnEachThatIsDrained`, `TestAHostWithOneKnownMemberMayHaveAnother`.

**Cost.** The removal of a host that has only just gone off waits a few seconds for its link to end.
