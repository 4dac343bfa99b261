# S5: any local user was handed TLS secrets

**Found by:** the review of 10ca791, which reproduced a known issue.

**How it showed.** With a service down on one gateway, another user listened on its port, and a drain gave that user its connections and their state.
Any user could also open any port at the VIPs, by acting as a worker.

**The cause.** A port had an owner on each gateway, but nothing compared them.

**The fix.** An offer names the user, and a gateway whose worker is another's refuses it before anything is frozen. Each snapshot names the user too, and
the target checks it as it hands the socket over. Root may take anybody's connection, which stays that user's: the socket is given to that user, so no agent has to remember.
The package's unit passes `--only-service-users`, so whoever can merely log in cannot be a worker.

**What would not do.** Comparing numbers: `useradd` and `DynamicUser` give a name different ones on different hosts. Closing the socket's
directory to all but a group: every unit that was copied from ours would have lost its agent at the upgrade.

**What it broke.** A worker that was started by hand on the lab, as root, could no longer be drained to the lab's own. The agent's `for-root` names a user who may take root's connections; it is empty unless set, and the lab sets it.

**Tests.** `TestAConnectionGoesOnlyToItsOwnUsersWorker` in `lab/test/e2e`, and `TestOnlyAServicesUserMayOpenAPort`.

**The cost.** A service must have one user's name on all gateways, and a connection that root accepted goes only to root. Two new fields on the wire; a snapshot from an older agent names nobody, and is not checked.

**Review.** On a lab, 70 busy connections went from a worker of root's to the lab's own, on to a third gateway and back, also across an agent's restart, with no loss.
Between two other users nothing moves, on the lab either: that is the attack itself.
