# V32b: a front's drain ignored the routes to the egress addresses

**Found by** a tester, a model that wrote none of this.

**How it showed.** The router had the VIPs by both fronts, and the egress prefix by one. With quiet backends that front's drain exited 0, and after the power-off 0 of 40 pairs answered.

**Cause.** A leaving front [probed](W14-the-only-route.md) only the VIPs.

**Fix.** It probes an address in every prefix that it announces. That drain now exits 1.

**Test.** `TestALeavingFrontProbesEveryRouteThatItAnnounces`.

## V32: dropped probes were taken for another route

**Found by** a reading of the documents. A tester's lead was that keepalived's next master may lack an address.

**Cause.** A probe that did not come back was taken to have gone to another front. A firewall may have dropped it.

**Fix.** A leaving front withdraws only once another says that it has had a packet since, or is a master with every address that this one had.
By itself that would fail every idle drain behind a firewall that drops UDP. So the front also sends [questions by TCP](F3d-output-waits-after-a-lull.md), which go where clients' packets do.

**Tests.** `TestAFrontWhoseProbesAreDroppedDoesNotTakeThatForAnotherRoute`, on a fleet, and `TestALeavingFrontStaysUntilAnotherIsSeenToTakeOver`.

**Cost.** If nothing passes from a front to a VIP, its drain waits for some client to send, and fails after 45 s.

## Narrowing it again

Two more of its cases could be seen.

- **One route of several.** The TCP question proves only one IPv4 route. With UDP dropped and no other route for IPv6, the drain exited 0 and those clients hung. A leaving front now also sends a bare reset to an address in every prefix, at the port that a client last used. One that comes back counts as a client's packet.
  A question for each prefix, built in eBPF, lost: it needs a second packet format, and a reset needs no signature, since forging one only keeps a front in service. A SYN would have needed no raw socket, but leaves half-open sockets on the gateways.
- **A front that does not answer.** The check was waived then, so that a front could be drained in a partition. That took silence for relief. Now some front must say that it gets packets. A `--force` for the old way was not added: the operator can start that daemon, or power the front off regardless.

**Tests.** `TestAFrontStaysForOneAddressThoughItsDatagramsAreDropped`, on a fleet, and the last check of `TestALeavingFrontStaysUntilAnotherIsSeenToTakeOver`, whose case for a silent front had pinned the waiver.

**Wrong guess.** The port first came only from IPv4 clients, as the TCP question's does, and the fleet test failed once in eleven runs. The datapath looks at only a few packets a second, and if those were all IPv6 the front knew no port, and sent no reset. It now notes their port too. That this was the failed run's cause was read from the code, and not seen. A front that has looked at no client's packet still sends none.

**Left then.** No packet of ours can show the routes of a router that the front does not send through, or of an address for which every probe is dropped. The check is still waived for a front that no client has reached, so that a fleet without routers can be rolled.

The test of that could never have seen a fix: it gave `Needed` the same arguments as the case "they reach another", and demanded the opposite answer.
`TestALeavingFrontStaysForARouterThatItDoesNotUse` now builds such a router with BIRD, drains the front, and reads that router's table. Any fix that makes the drain fail will pass it.

## Proof for each route

The cause of every case was the same: silence was taken for another route, and any packet at another front was taken to prove every route of every router.

**The rule.** A front knows whose routes it is about to withdraw: the other ends of its BGP sessions, which the kernel lists whatever program keeps them. It hands each router a tagged probe for each address, by its link address, and asks the fronts that stay to watch their links for 200 ms (`Relief.Listen`).
It withdraws only when every address has had a probe heard, and every router has passed all of its probes (`routing.Survey`). The waiver for a front that no client has reached no longer skips that.

| option | verdict |
|---|---|
| Demand only that another front has a session with each router | It fails every drain where each rack has its own routers, and says nothing of one address. |
| Demand that every router pass the probes | It closes the last case, but no front behind a route server could ever be drained. |
| Ask BIRD or FRR | A front's daemon does not see the router's table either. |
| Note the tags in eBPF | It needs a new map and signal, for something that is wanted for a second in a drain. A packet socket is open only then. |

**Cost.** A network that drops all of a front's packets for one address, and passes another's, could drain fronts while clients were busy, and now cannot. The guide already told it to pass them. The check begins at wire version 4.

**Still open,** and so still V32: a router that passes no probe, and either has a session with another front but does not use its route, or speaks no BGP. The first looks exactly like a route server from every host of ours, and the second cannot be seen at all.
A front with no global IPv6 address sends no IPv6 probe, so for those routes only its routers' sessions count.

**Tests.** `TestALeavingFrontStaysForARouterThatItDoesNotUse` and `TestAFrontStaysForAnAddressWhoseProbesAreAllDropped` hold. `TestALeavingFrontStaysForARouterThatIgnoresTheOtherAndDropsItsProbes` is expected to fail.

## That proof was too dear, and too strict

**How it showed.** The roll of forty fronts failed once, with "none of its probes reaches another front". On four busy cores, drains of one and of ten fronts all failed after 20 s, with every core full.

**Cause.** Each `Listen` listed the host's BGP sessions, which is four walks of the kernel's whole table of sockets. Ten leavers asked 39 peers several times a second. Each probe also listed the neighbours.
A call that took 1.2 s then cost a new TLS connection, which made the next slower. A host that is a gateway too would have walked all its clients each time.

| build, with other tests on the same four cores | one front | ten at once, three times |
|---|---|---|
| as it was | failed | failed twice, and the third was not run |
| sessions kept for 2 s, neighbours listed once for each try, and an end as soon as all is heard | 9.5 s | failed, 12.6 s, 6.1 s |
| and peers list sessions only from the third try, keep them for 5 s, and have 4 s to answer | 1.6 s | 3.5, 3.0 and 3.2 s |

**Wrong guess.** A cache alone seemed enough. A profile then showed 38% of all time still in those walks. The first two rows also shared their cores with a simulation at the lowest priority.

**A network that passes no probe** could drain a busy front in 0.2.0, and could not with this proof. Once every peer has listened five times and heard nothing, the front goes by the sessions and by clients' packets, as for a route server.
That is within V32's trigger. `TestABusyFrontIsDrainedInANetworkThatPassesNoProbe` covers it.
