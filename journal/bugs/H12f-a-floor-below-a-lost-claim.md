# H12f: a second loss had its floor below a lost claim

**Found by:** the simulation, in one of 100,000 schedules.

**How it showed.** After two losses of the store in a row, a bucket had no owner, and no drain ended. [The entry for H12](H12-a-gateway-that-goes-with-the-store.md) has the trace.

**Cause.** The floor must be above every lost claim, and was 1,024 above what the survivors had seen. But a gateway raises its claims to just above the floor. If nobody saw that before the next loss, the next floor was one too low.

**Fix.** Each loss leaves 2,048 more room than the one before, up to the hundredth. Daemons already remember the store's earlier generations.

**Wrong guess.** The first attempt had the successor outbid such a claim, and missed most orders of events. It took the low floor as given.

**Test.** `TestASecondLossHasItsFloorAboveTheClaimsThatWereRaisedAfterTheFirst`. It replaces the expected failure, which began with a claim above the floor.
In 2,000 schedules of `TestSkippedGateways`, we counted the gateways that had an epoch above the fronts' floor at a wipe: 559 before, and none after.

**Cost.** Epochs are used up sooner: they now last about 2,600 losses of the store.
