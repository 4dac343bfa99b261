# W10: a front that lost its programs reset everybody's clients

**Found by:** the review of 10ca791.

**How it showed.** The pins were removed on keepalived's master. The VIP is an address there, so its stack answered each client with a reset.

**Fix.** A tc filter, which outlives the pins and runs after tcx, drops TCP to a VIP that no gate has delivered. A daemon that finds its programs gone withdraws before it exits.
A rule in nftables would not do: it cannot tell what a gate on the same host has delivered, and a reload would take it.

**Tests.** `TestAFrontWithoutItsProgramsResetsNobody`, `TestAFrontThatLosesItsProgramsResetsNobody`.

**Cost.** One more short program for each packet that reaches a front's stack, and a `clsact` qdisc on its link. If the daemon is stopped too, clients wait until it starts.
Before Linux 6.6 there is no second line: the programs are filters themselves, and deleting the qdisc takes them all.

**Review.** The fix could stop all traffic. When a front moved to a bridge on top of its link, the filter stayed beneath it and dropped every client.
A front now removes it from its other links (`TestAFrontThatMovesUpALinkLeavesNothingInItsWay`).
