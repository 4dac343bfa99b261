# H7: under keepalived, a host that was cut from its peers took the VIP

**Cause.** Standby lowers a VRRP priority, and a host that hears no peer compares it with nobody. It cannot just withdraw: to it, a cut looks the same as the loss of both its peers, and then it must serve alone.

**Fix.** A master that misses a peer sends a signed packet to the VIP by way of the router, every 10 ms. If that does not come back, the router believes another master. A preferred one then sends its own
gratuitous ARP. One on standby takes `relay-announced` down, until such a packet comes back or 10 s have passed. `core/routing/contest.go` has the rules.

**What we tried first.** The preferred front answered that packet, and the other yielded for as long as it did. But a cut may drop what goes round by the router too, and the lab's does.
With nothing crossing, the only way to learn that the other master has gone is to claim the VIP and see whether it stays.

**Tests.** `TestAHostThatIsCutFromItsPeersLeavesThemTheVIP` used to demand that the cut host lacks the VIP at one instant, which those tries rule out. It now demands that the host gives it up,
that all clients are served over more than a whole try, and that it takes the VIP once its peers are dead.

**Cost.** Each try sends about 20 ms of packets to the cut host, which clients repeat; up to 5 s if the preferred master's daemon is stopped, or is of 0.1.0. If the peers die, the last host serves up to 10 s later than it would have,
and not at all if its daemon was killed while it yielded (H7b). The front's daemon has `CAP_NET_RAW`. A fleet with no IPv4 VIP, or whose router will not forward back onto the subnet, gains only a gratuitous ARP each second.

**Review.** A daemon that was stopped while it yielded left its link down for good. It now raises that as it ends (`TestADaemonThatStopsWhileItYieldsAnnouncesAgain`), and systemd starts one that crashes.
Two preferred masters served every client for 15 s. A last host on standby kept the VIP, and had it after a second without its link.

**Still open (H7b).** A daemon that is killed and stays dead cannot, and no link comes up by itself: `TestTheLastHostServesThoughItsDaemonWasKilledWhileItYielded` is expected to fail. That takes three faults, where H7 took one.
Left to try: never yield, and leave it all to the preferred master's claims; or have the datapath drop this host's ARP for the VIP until a deadline.
