# H4: a gateway with no worker kept its new clients

**Found by:** the review of 10ca791, which reproduced a known issue.

**How it showed.** A gateway's only worker was killed. Its share of new clients was refused for as long as anybody watched.

**Cause.** Nothing acted on it.

**Fix.** After 8 s with no link and no beacon, the agent moves its buckets to the gateways that a probe finds well, and asks for them back
once it has had a worker for 3 s. Both are ordinary moves, which give way to any command. `balance.Lender` decides when. If nobody
has a worker, nothing moves. `relay status` and `RelayNoWorkers` no longer need the gateway to have buckets.

**Tests.** `TestNewClientsAvoidAGatewayWithNoWorker`, `TestAFleetWithNoWorkersMovesNothingUntilItIsDrained`, `TestALenderActsOnlyOnWhatLasts`.

**Cost.** Connections that were made meanwhile move once, unasked. A gateway that has lost only some services, or whose workers hang, keeps its
buckets: giving them away would move or strand its live connections.

**Review.** A second engineer tried, in a lab with no clients, a restart of a worker, a reboot, and a fleet with no worker. Nothing moved. When one gateway
got a worker it was lent every bucket. A second took back exactly its own, and a third, which was drained as its worker returned, took none, even once undrained.

**A restart.** At first only the agent's memory had the list of what was lent, so after its restart the gateway stayed empty. Now the list is pinned in the memo
before any bucket goes (`TestLentBucketsComeBackThoughTheAgentHasRestarted`). An older agent ignores it.

**Review of that.** In a lab the agent was killed twice while its buckets were lent, and its worker returned while it was down. They came back, and a later move was not undone by another restart.
Those whose borrower was drained meanwhile did not: the lender asked only the gateway that its routes named. A rebalance evens that out.
