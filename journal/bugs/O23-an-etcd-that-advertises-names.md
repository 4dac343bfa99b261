# O23: a drain overlooked a member of the store that advertises a name

**Found by:** a tester of the operator's tools, with Debian's etcd.

**How it showed.** With one of three members down, `relay drain` of a second's host said that it could be powered off, and the store lost its majority. That breaks P204, and P56 in a roll.

**Cause.** A member's host was found by resolving what it advertises. An operator's machine may lack those names, and on Debian a host's own name is 127.0.1.1. The member then seemed to be on no host.

**Fix.** Such a member is placed by the endpoint at which it answers. An endpoint whose name has a loopback address is this host.

**A wrong guess.** We first took a member with no address to be on every host. That would fail every drain beside an etcd behind one balancer.

**Test.** `TestAMemberWhoseNameHasNoUsefulAddressIsFoundByItsEndpoint`.

**Cost.** In such a fleet, a drain without a deadline first waits for a member that is down to time out. A member that neither resolves nor is in `store` still counts as on no host.
That is O23b, and `TestAMemberThatHasNoUsefulNameAndIsNoEndpointIsOnSomeHost` is expected to fail.
