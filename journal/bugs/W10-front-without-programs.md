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

## W10b: a gateway that loses its pins loses its clients

**How it showed.** The pins of a host that was both gateway and front were removed, and its daemons restarted 1.5 s later. That gateway's clients, 34 to 38 of 100, were reset in five runs of five. Nobody else's were.
63ae1b46 kept them in three runs of three. With a restart after 5 s it reset them too. The machine was short of CPU throughout.

**Cause.** The incarnation is pinned, so an agent that finds no pins joins as a new one, and that proves the last one dead. A successor that has taken its buckets meanwhile asks no dead gateway for a list, and resets their clients.
The sockets are still there, and the new agent counts them as stragglers. The bug is old, but a gateway is now [unheard after 1 s](../decisions/one-clock.md), which is too soon for a restart.

**Fix.** The agent also notes its incarnation and its boot on disk. With new pins in the same boot, it goes on as that incarnation, takes its claims from the store, and returns like any unheard gateway.
So it has the whole grace period, and one that was declared dead meanwhile is not resumed.

**Not chosen:** a successor asks the new incarnation for the old one's list. The new agent would have to let every socket send, with no record of which had been handed off.

**In a move.** Only the gate knew how a handoff had ended, so at first a gateway that was party to a move, or to stragglers, still joined as new.
Now the agent adds each change of a route or a record to `/run/relay/agent.sock.routes` before it tells the gate. A new gate is filled from that file, and the rest is an ordinary restart.
The store's claims serve only if the file is missing or older than they are.

| also weighed | why not |
|---|---|
| The running agent pins its maps again | It may not be running |
| A filter keeps the maps alive, and the next agent finds them by ID | That needs `CAP_SYS_ADMIN` |

**Cost.** One write to memory for each change, and a file of a few MB. The gate's lesser notes still go with the pins: a handshake that had moved there and not finished is reset.

**Tests.** `TestAGatewayThatLosesItsPinsKeepsItsClientsThoughItHadASuccessor`, `TestAGatewayThatLosesItsPinsInAMoveKeepsItsClients`, `TestWhoMayResumeWithoutItsGate`, `resume_routes_test.go`.

**With an emptied store too,** a tester found, it still joined as new. The agent now also copies its own part of the memo, and rejoins as a gateway that has its pins would.
What is left is W10c, and `TestAGatewayThatLosesItsPinsAndTheirCopyInAMoveKeepsItsClients` is expected to fail. No test shows the handshakes.
