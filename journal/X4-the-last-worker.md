# X4: new clients are refused when the last worker crashes

**How it showed.** "Others see nothing" was untrue of new clients, for the 10 s until [the gateway had given its buckets away](H4-a-gateway-with-no-worker.md). The kernel refused their SYNs.

**Fix.** The gate keeps that refusal in, on a port that a worker has claimed, for 11 s after its agent has found that it has no worker and that another gateway is well. The client tries again, and finds the next worker or the bucket's next owner.

**Test.** `TestANewClientWaitsForAPortThatHasLostItsWorker`.

**Cost.** One more map, and a probe of the others when a gateway loses its last worker. If a service is stopped on one gateway after another, the first ones keep new clients waiting for up to 11 s.

**Review.** At first the gate kept every such refusal in. So a service that was down everywhere, or on one port of a gateway that would never lend its buckets, timed out where it had refused. The agent now decides
(`TestNewClientsWaitOnlyWhileAnotherGatewayMayTakeThem`, `TestAServiceThatIsDownEverywhereRefusesItsClients`). It looks every half second, and clients are refused until it has.

**Still open: the wait.** It lasts until the first try after the buckets have gone, 10 to 15 s. `TestNoNewClientIsRefusedWhenAGatewaysLastWorkerCrashes` allows 5 s, and is expected to fail.
To lend the buckets after a second would pass it, but every ordinary restart of a lone worker would then move them there and back. That was not tried.
