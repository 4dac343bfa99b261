# O23: a drain overlooked a member of the store that advertises a name

**Found by:** a tester of the operator's tools, with Debian's etcd.

**How it showed.** With one of three members down, `relay drain` of a second's host said that it could be powered off, and the store lost its majority. That breaks P204, and P56 in a roll.

**Cause.** A member's host was found by resolving what it advertises. An operator's machine may lack those names, and on Debian a host's own name is 127.0.1.1. The member then seemed to be on no host.

**Fix.** Such a member is placed by the endpoint at which it answers. An endpoint whose name has a loopback address is this host.

**A wrong guess.** We first took a member with no address to be on every host. That would fail every drain beside an etcd behind one balancer.

**Test.** `TestAMemberWhoseNameHasNoUsefulAddressIsFoundByItsEndpoint`.

**Cost.** In such a fleet, a drain without a deadline first waits for a member that is down to time out.

## O23b: a member that neither resolves nor is in `store`

It still counted as on no host, so a drain of its host checked nothing.

**Fix.** Each drained host that has no known member is taken to have one such member (`Voters.CanSpare`), and a roll takes those hosts one at a time.

**What lost.**

- That rule alone. A member that is no endpoint counted as down, so a healthy store of three behind a balancer had one vote, and every drain failed. That is the wrong guess above again.
- To count such members as up. Then a drain exits 0 while one is down and the host has another, which is the bug.

etcd's API says nothing of a peer's health, but its metrics do: `etcd_network_active_peers`. So the member that answers is asked for those, and a member on no known host is up if it has a link to that.

**Tests.** `TestAMemberOnNoKnownHostCountsAsOnEachThatIsDrained`, on three real members, and `TestAMemberOnNoKnownHostThatIsDownStopsNoOtherHostsDrain`.

**Cost.** Such a fleet cannot drain two hosts in one command, or roll in parallel, until `store` lists the members. The error says so.

**Limits.** A link does not show that the member has caught up, and outlasts a silent peer by etcd's 5 s. A host that runs two members counts for one.
