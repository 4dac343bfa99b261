# S4: any local user could write into a connection

**Found by:** S4: the review of 10ca791, which reproduced a known issue. S4b: first listed by the fix's author.

**How it showed.** A user with no privilege sent UDP to port 7401 of its own host, found a connection's sequence numbers from `/proc/net`, and wrote a line into it, in 4 s.

**Cause.** A gate believes whatever is tunnelled from a member's address, and every user of a member sends from that address.

**Fix.** No real tunnelled packet comes from a socket: the datapath makes each out of a packet that arrived on the link. So a member drops, as it leaves the link,
a datagram from its address to port 7401 that did not arrive there and that begins as a tunnelled packet does (`bpf/forgery.h`). It also drops a batch, which could hide one.
A front has a new program for that, and hands on only signals from loopback. The host's other links get a filter that does the same, since any user may bind a socket to one;
a link that is added later gets it within a second of a daemon running. It is all in attached programs, so it needs no daemon, and `nft flush ruleset` leaves it alone.

We chose against a rule on the socket's user, which a reload of the firewall removes, and against a mark on real packets, which a gate of the older build on the same host would not set.

**Test.** `TestNoSocketOnAMemberCanTunnel`, in `datapath`, from a front, a gateway and a host that is both.

**Cost.** One more program on a front's way out, and a `clsact` qdisc and a filter on each other link. They stay after a rollback, and harm nothing then. A fleet is safe once every member has been upgraded.
Without tcx, other software's egress filters on a host that is both must now have priority 3 or more, as its ingress filters already had to.

**Review.** A second engineer forged a packet by a link that had the older `ingress` qdisc, where the daemon only warned. With tcx, a link that refuses the filter now gets a pinned
program instead (`TestALinkThatCanTakeNoFilterIsGuardedToo`). Reading found no way round by fragments, IP options, or a container's NAT.
The filters outlast the package, until a reboot.

Before Linux 6.6 such a link gets a rule in nftables instead, and the warning stays (`TestWithoutTCXALinkThatCanTakeNoFilterGetsARule`, in a 6.1 guest).

**S4b.** `flush ruleset` removed that rule, until a running daemon put it back. Those kernels have no other place for a program on such a link, so the rule now has a copy in
the legacy `raw` table, as [W3's](W3-firewall-reload.md) have. Nor was the table ever removed; now both go when the link takes a filter, or goes itself.
That test shows both, and so does `TestDatagramsStayInWhileEitherFirewallIsFlushed` on any kernel. The front's unit loads `ip_tables` for it. Flushing both firewalls with no daemon still removes it.

A routing rule would not do: a socket that is bound to a link sends by it even when every route is refused.
