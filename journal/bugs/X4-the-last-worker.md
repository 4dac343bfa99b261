# X4: new clients are refused when the last worker crashes

**Found by:** not recorded; the documents already admitted it, and the check of the promises at 10ca791 reproduced it.

**How it showed.** "Others see nothing" was untrue of new clients, for the 10 s until [the gateway had given its buckets away](H4-a-gateway-with-no-worker.md). The kernel refused their SYNs.

**Fix.** The gate keeps that refusal in, on a port that a worker has claimed, for 11 s after its agent has found that it has no worker and that another gateway is well. The client tries again, and finds the next worker or the bucket's next owner.

**Test.** `TestANewClientWaitsForAPortThatHasLostItsWorker`.

**Cost.** One more map, and a probe of the others when a gateway loses its last worker. If a service is stopped on one gateway after another, the first ones keep new clients waiting for up to 11 s.

**Review.** At first the gate kept every such refusal in. So a service that was down everywhere, or on one port of a gateway that would never lend its buckets, timed out where it had refused. The agent now decides
(`TestNewClientsWaitOnlyWhileAnotherGatewayMayTakeThem`, `TestAServiceThatIsDownEverywhereRefusesItsClients`). It looks every half second, and clients were refused until it had.

**That half second.** The gate now keeps in a claimed port's refusals for their first 0.9 s, whatever the agent has said (`TestAPortThatHasJustLostItsWorkerRefusesNobody`).
It costs a map. A service that is down refuses a client a second late, if it has refused nobody for 10 s.

**Tried and undone: lending sooner.** A gateway that had lost its last worker, and kept no connection, lent its buckets after 1.5 s. New clients then waited 2 to 4 s.
But any worker that took longer to restart moved buckets away and back, and `TestADrainGivesASickGatewayNothing` failed on a busy machine. The wait is 8 s again.

**Lending sooner after all.** The 8 s served two cases. At boot a worker may start well after its agent, and that wait stays. After a crash the gateway has no connection left, so lending freezes nobody, and each second is one that new clients wait.
It now lends after 1 s, which is also when a client first repeats its SYN. The price is the one above: after a slower restart, the few seconds' worth of clients that went elsewhere move back. The test that failed had demanded that a dead worker's gateway keep its buckets, which nothing promises.
New clients are served at their second or third SYN (`TestNoNewClientIsRefusedWhenAGatewaysLastWorkerCrashes`). Some wait must remain: a SYN that is on its way at the crash finds no listener.

**A worker is a process, not a listener.** One that retired two ports in turn still counted as listening, so the first `Retire` waited for a move that only the second could start.
A process now counts as stopping once it has retired a port that nobody else on the gateway has. It lends only to gateways that have that port too, so closing a port on the whole fleet does not send buckets round
(`TestALastWorkerIsLeavingOnceItHasRetiredOnePort`).
