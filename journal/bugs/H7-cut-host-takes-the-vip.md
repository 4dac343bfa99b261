# H7: under keepalived, a host that was cut from its peers took the VIP

**Found by:** H7: the review of 10ca791. H7b: a reviewer of the fix.

**Cause.** Standby lowers a VRRP priority, and a host that hears no peer compares it with nobody. It cannot just withdraw: to it, a cut looks the same as the loss of both its peers, and then it must serve alone.

**Fix.** A master that misses a peer sends a signed packet to the VIP by way of the router, every 10 ms. If that does not come back, the router believes another master. A preferred one then sends its own
gratuitous ARP. One on standby yields (see H7b, below), until such a packet comes back or 10 s have passed. `core/routing/contest.go` has the rules.

**What we tried first.** The preferred front answered that packet, and the other yielded for as long as it did. But a cut may drop what goes round by the router too, and the lab's does.
With nothing crossing, the only way to learn that the other master has gone is to claim the VIP and see whether it stays.

**Tests.** `TestAHostThatIsCutFromItsPeersLeavesThemTheVIP` used to demand that the cut host lacks the VIP at one instant, which those tries rule out. It now demands that the host gives it up,
that all clients are served over more than a whole try, and that it takes the VIP once its peers are dead.

**Cost.** Each try sends about 20 ms of packets to the cut host, which clients repeat; up to 5 s if the preferred master's daemon is stopped, or is of 0.1.0. If the peers die, the last host serves up to 10 s later than it would have.
The front's daemon has `CAP_NET_RAW`. A fleet with no IPv4 VIP, or whose router will not forward back onto the subnet, gains only a gratuitous ARP each second.

**Review.** Two preferred masters served every client for 15 s. A last host on standby kept the VIP, and had it after a second without its link.

**H7b.** To yield was at first to take `relay-announced` down. No link comes up by itself, so a host whose daemon was killed or paused just then never took the VIP, though its peers died.
Now the links are left alone. The datapath keeps in the host's ARP and neighbour discovery for the VIPs until a deadline, which the daemon keeps 2 s ahead (`bpf/rival.h`). The daemon claims the VIPs when it ceases to yield.
If it has stopped, keepalived's next refresh does, within 7 s. Not taken: never to yield. The two masters would then share the VIP by turns whenever the preferred one's daemon is stopped.

The cost: `ip address` shows the VIP on a host that yields. So the first test now asks the health check at the VIP, which shows where the router really sends clients.
`TestTheLastHostServesThoughItsDaemonWasKilledWhileItYielded` failed before, and now demands that too. The test that a stopping daemon raises its link went with that code.

**Review of H7b.** Clients of both families were served while the router's neighbours were flushed again and again, and the last host took the IPv6 VIP too. With three hosts cut apart, and a router that
stopped returning their questions, all three yielded for 22 s and the VIP still answered, from the router's cache. By reading, a router that lost that cache just then would wait up to 10 s.
