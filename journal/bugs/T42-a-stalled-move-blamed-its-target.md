# T42: a stalled move blamed a sound target, and a dry run passed one over

**Found by:** [loops with pauses](../decisions/pausing-tests.md). Both were the product's, and each gave an operator a wrong reason.

## The move

**How it showed.** `TestAFewPinnedConnectionsDoNotStopARebalance` failed 1 of 10 runs on busy cores, with "1 handoffs are committed, but their targets have not acknowledged them; check that the agent of  runs".

**Cause.** A move gives up 35 s after its last straggler followed, and chose its reason by that instant. Stragglers are offered again each second, so the two fall together: the last offer was committed 8 ms before.

**Fix.** It blames the targets only if something has been unacknowledged for 2 s. Otherwise it waits for the acknowledgement, and names the stragglers.

**Test.** `TestAMoveThatStallsBlamesOnlyATargetThatIsLate`. **Cost.** A move that fails may take up to 2 s longer.

## The dry run

**How it showed.** `TestADrainGivesASickGatewayNothing` was told that a gateway "did not answer in time", and not that its worker was hung.

**Cause.** A drain waits only 100 ms for other gateways once one has answered, and asks again in its next round. A dry run did the same, but has no next round.

**Fix.** A dry run waits a second, as a drain with many targets does.

**Test.** `TestOnlyADryRunWaitsForAGatewayThatIsSlowerThanTheRest`. **Cost.** A dry run takes 0.9 s longer if a gateway does not answer at all.
