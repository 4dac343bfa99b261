# H68: a drain gave up by a list of gateways that was 6 s old

**Found by:** CI, on a quiet host. `TestADrainOutlivesATargetThatDiesAfterACommit` failed, in one run of five.

**How it showed.** "There is nowhere to go (gw2: it is unreachable; gw3: it is drained)", though gw3 had been serving for 5.8 s.

**Cause.** The drain read the list of gateways, and then probed the dead one for 6 s. When that failed, nothing had moved for over 3 s, so it gave up. The test passed whenever gw3 was undrained before that probe began.

**Fix.** If every probe fails, and another gateway has begun to serve meanwhile, it asks again.

**Test.** `TestAGatewayThatIsUndrainedWhileADeadOneIsProbedIsATarget` fails without it. The fleet's test is unchanged.

**Cost.** None, unless there is such a gateway.
