# Z4: a removed gateway joined by its host's other role

**Found by** a model that removed a gateway whose host kept a member of the store, and rebooted that host. It joined, and took clients that no command could drain, since every caller refused its role.

**Cause.** The door checked no write of an operator or a member. And everybody judged others' certificates, but nobody its own.

**Fix.** Two rules, since either alone leaves a case.

- A daemon's identity knows its role. While its own certificate does not count in that, it makes and keeps no connection, as if all its roles were revoked. Every listing of the members is heeded, so a daemon that has just booted learns that before it can join. This also works with your own etcd.
- The door lets no certificate enrol its own address in a role that it lacks, whatever else it may write. This also holds for a daemon of an earlier release.

An exit was the other choice for the daemon. But systemd would start it again at once, and a running node is meant to keep its clients until it has a new certificate.

**A wrong step.** At first the daemon judged its certificate before it had read any rule. One that was started by hand with an operator's then waited for the layout for ever, and never said that it lacked a capability.
`TestMistakesGetClearErrorsAndCostNoConnection` hung on that.

**Tests.** `TestADaemonHasNoConnectionWhileItsOwnRoleIsRevoked`, `TestAHostDoesNotJoinInARoleThatItHasLost`, `TestARemovedGatewayStaysOutThoughItsHostKeepsAMemberOfTheStore`.

**Cost.** A daemon whose certificate never had its role used to half work, if that had the role operator. Now it waits, and its log says why.
