# V32: every router must be seen to use another front

**The problem.** [The earlier proof](V32-a-fronts-other-routes.md) had two waivers, for a router that passes no probe and for a network that passes none. It also knew a router only by its BGP session. In each case a drain exited 0, and idle clients then hung.

**The rule.** A front withdraws only when every router that may send to it has been seen to deliver to a front that stays, for each address. There is no waiver (`routing.Survey`).

- **Who may send.** Its BGP peers, and each neighbour that has handed it a packet since its boot. The datapath notes those by link address and VIP, in a pinned map (`last_hops.h`). Only the last hop matters, since every earlier router hands the packet to one of these.
- **What is proof.** A tagged probe, as before. Or a client's packet that the other front has had from that router, for that address, since this one went idle. So a busy front is still drained where no probe passes.
- **A router that is gone** has no clients to lose. If one is silent, the front has the kernel ask for it, and leaves it out after 3.5 s with no answer. The daemon pins each router's address, since the kernel forgets the link address of a neighbour that has failed.
- **A host on the link** routes for nobody, and would never pass a probe. Its packets have a hop limit of 64, 128 or 255, and are not noted.
- **A route server** looks exactly like a router that drops probes. So the drain is refused until the operator names it in `--route-servers`. If it hands the front a packet all the same, it must pass the probes.

This deleted the peers' lists of sessions, which were the dearest part of the old proof, and two counts of tries.

| option | verdict |
|---|---|
| Take the neighbour table for the list of routers | Not built. It has every host that has spoken to the front, and forgets a quiet one. |
| Note the router in the few packets that the front already samples | Not built. It would miss the router with few clients, which is the one that matters. |
| A hash lookup for each packet | Not built. A word for each CPU, of the router, the address and the time, sends only one packet in 134 ms to the hash map. |
| Have the gateways prompt every client, and see where the answers arrive | Not built. It needs nothing of any router, but it costs a packet to each of millions of clients for each front's drain. |

**Cost.** A drain now fails where it used to guess: idle clients behind a router that drops probes, and fronts that peer with a route server. A front with no IPv6 address probes from the 6to4 form of its IPv4 address, which a router may drop.

`BenchmarkNotingTheRouter` gave 477 ns for a packet that is not noted and 503 ns for one that is, in one run on shared cores.

**A mistake.** The front at first asked for a silent router only once. One that died later in the same drain was noticed only when the kernel's entry aged, after 36 s. It now asks every 3.5 s.

**What a front cannot see.** A router that has no session with it, and has handed it no packet since its boot or its upgrade from 0.2.0. That takes a static route to this front alone, and clients that have sent nothing, not even a keepalive, since then. The front has had the same packets as if that router did not exist, so no check at a front can find it. The last option above would. It is not fixed, and is listed as V32c.

**What a review found,** each on a lab.

- **Under keepalived, a router that turns no packet round failed every idle drain.** A firewall does that, and such fleets had needed no probes. The front now also pings each router in the name of the address, and the answer is the probe. That is not done under BGP, where one answer could take one of several static paths and prove nothing about the rest.
- **A host on the link can have a static route too,** and the drain exited 0 before it hung. That became part of V32c, and [a ping of such hosts](V32c-a-host-on-the-link-is-asked.md) was later tried and taken out. Noting hosts would fill the map on a large subnet, and one that answers no ping would fail every drain.
- **A router that answers ARP but has lost its route fails every drain** until the front boots. That is V32d. Its ICMP error would be no proof, since a filter can send the same.

**Tests.** `TestALeavingFrontStaysForARouterThatIgnoresTheOtherAndDropsItsProbes` was the expected failure. `TestALeavingFrontStaysForAStaticRouterThatDropsItsProbes` has the other case, across a restart of the daemon, and then the router's death. `TestALeavingFrontStaysForAStaticRouterThatHasNeverSentToIt` is V32c's expected failure. In `routing`, "all are dropped" demands a doubt again.
