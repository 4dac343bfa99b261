# V16, V16b, open: a gateway keeps new clients that it cannot serve

**V16. Found by** the audit. A gateway lends its buckets only if it has no worker. One whose workers are hung or full, or that has lost one service of several, keeps them.

Nothing was built. Lending moves connections, and nothing may move unasked from a gateway that has a worker. The buckets would have to go while every connection stays as a straggler.
`TestAGatewayWhoseWorkersStayHungOrFullGivesUpItsNewClients` is expected to fail.

**V16b. Found by** a model, by reading. A gateway whose drain was cancelled, or failed, may still have buckets. If it then loses its last worker, it lends none: `Drainer.Lend` acts only while it is serving.

Nothing was built. A loan would replace that drain as the gateway's last operation, so the two must first be kept apart.
`TestAGatewayThatIsLeftDrainingWithNoWorkerLendsItsBuckets` is expected to fail.
