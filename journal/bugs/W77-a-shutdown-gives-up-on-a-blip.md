# W77: a shutdown gave up while the other gateways were only unheard

**Found by:** a tester of the operator's tools.

**How it showed.** One of two gateways shut down while the other was frozen for 18 s, or was missing from a wiped store for 20 s. The shutdown's drain gave up seconds before it was back, and 72 to 80 of 150 clients were reset. That breaks P60.

**Cause.** A shutdown stops trying when no gateway could take its clients. It asked whether one could at that moment.

**Fix.** It now waits for any that is meant to serve and has not been declared dead. Both cases keep all 150.

**Test.** `TestAShutdownWaitsForAGatewayThatMayComeBack` fails without it.

**Cost.** If the others have crashed, a shutdown with clients waits for their deaths, or for its five minutes.
