# X4: new clients are refused when the last worker crashes

**Open.** "Others see nothing" is untrue of new clients, for the 10 s until [the gateway has given its buckets away](H4-a-gateway-with-no-worker.md). No fix has been tried.

**Test.** `TestNoNewClientIsRefusedWhenAGatewaysLastWorkerCrashes`, which is expected to fail.

**The fix to try.** Have the gate drop a SYN for a port that has lately had a listener, where the kernel now refuses it. The client would wait, and not fail.
