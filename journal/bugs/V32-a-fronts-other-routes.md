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

**Left.** No packet of ours can show the routes of a router that no front sends to (`TestALeavingFrontStaysForARouterThatItDoesNotUse`, expected to fail).
The new check is waived if a front's daemon does not answer, so that a front can be drained in a partition, and for a front that no client has reached, so that a fleet without routers can be rolled.
A tester, a model, then showed that the TCP question proves only one IPv4 route. With UDP dropped and no other route for IPv6, the drain exited 0 and those clients hung. A question for each prefix has not been tried.
