# W14: a front's drain withdrew the only route

**Found by:** the review of 10ca791.

**How it showed.** The other front's BGP daemon was dead, and clients spoke every 2 s. The drain exited 0, and nobody was served.

**Cause.** Half a second without a packet was taken for proof that the routers had a better route.

**Fix.** A front that is leaving sends each VIP an empty datagram every 50 ms, by way of the routers. While those come back, it does not withdraw. Nor does it while keepalived leaves the VIP on its link,
unless another front says that it has it too. Without that exception, one of two masters could never be drained (`TestTwoKeepalivedMastersAreHarmless`).
Waiting for another front's counter to rise would have failed every drain of an idle fleet.

**Tests.** `TestTheOnlyFrontWithARouteIsNotDrained`, `TestTheOnlyFrontWithKeepalivedIsNotDrained`.

**Cost.** A few packets, which a front counts as `drop_unsteered`. They try only the routers that this front uses itself, and show nothing if a firewall drops them.

**Review.** With no clients at all, every front was drained in 3 s or less behind a balancer, BGP routers and keepalived, on shared hosts, and with the firewall. But after one of two masters was drained and cut off, 40 of 120 new clients waited:
the router still had its link address. Such a drain now outlasts the other master's next announcement, which costs 6 s (`TestOneOfTwoMastersIsNotIdleUntilTheOtherHasToldTheRouter`).
