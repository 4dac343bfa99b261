# X4: new clients are refused when the last worker crashes

**How it showed.** "Others see nothing" was untrue of new clients, for the 10 s until [the gateway had given its buckets away](H4-a-gateway-with-no-worker.md). The kernel refused their SYNs.

**Fix.** The gate keeps that refusal in, on a port that a worker has claimed. The client tries again, and finds the next worker or the bucket's next owner.

**Test.** `TestANewClientWaitsForAPortThatHasLostItsWorker`.

**Cost.** If a service is down on every gateway, its clients time out where they failed at once. That was already so after a minute, when the port closes.

**Still open: the wait.** It lasts until the first try after the buckets have gone, 10 to 15 s. `TestNoNewClientIsRefusedWhenAGatewaysLastWorkerCrashes` allows 5 s, and is expected to fail.
To lend the buckets after a second would pass it, but every ordinary restart of a lone worker would then move them there and back. That was not tried.
