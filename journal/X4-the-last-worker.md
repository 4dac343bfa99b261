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

**Still open.** New clients wait 10 to 15 s (`TestNoNewClientIsRefusedWhenAGatewaysLastWorkerCrashes`). Some wait must remain: a SYN that is on its way at the crash finds no listener, and one that is already accepted ends with the worker.
