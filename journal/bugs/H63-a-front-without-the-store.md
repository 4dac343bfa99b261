# H63: fronts without the store sent new clients to a dead gateway

**Found by:** a tester of the core.

**How it showed.** Three fronts of four were cut from the store alone, and a gateway died. Half a minute later 48 of 200 new clients still timed out. With those daemons killed, all were served. That breaks P13.

**Cause.** Claims were sent only to [a front whose daemon did not answer](H12-a-front-without-its-daemon.md). One without the store was expected to go on standby, but that takes half of its peers to do better.

**Fix.** A front that has the store tells those too. One that lacks it does not, or every front would tell every other while the store is down. The tester's case now serves all 200.

**Tests.** `TestFrontsWithoutTheStoreSendNobodyToADeadGateway` fails without it. `TestAFrontTellsThoseWithNoDaemonUpToTheNextThatHasTheStore` demanded the old rule. It now demands that of a front without the store, and the new one otherwise.

**What failed.** The fix's tester cut a gateway from the store, the other gateways and the one front that had the store. That front then steered the other three round it, and 61 clients waited for the heal, who had not before.
So a front tells none that has a daemon and reaches more gateways than it does. Such a front still misses a death, for as long as that lasts.

The next tester showed that a front which had been passed over was never told afterwards. It now stays on the list. A test covers the core's half of that, and only the tester's lab the daemon's.

**H63b.** That tester also rebooted another gateway first. The stale fronts then miss one too, so the counts are equal, and 54 of 200 clients waited, against 7 to 13 before H63's fix.
To compare which gateways, and not how many, takes a new field in a front's status. We kept the fix: the old bug took two faults, and this takes four. `TestNoFrontIsSteeredRoundAGatewayThatItCanReach` is expected to fail.

**Cost.** H12's packets, for as long as that front lacks the store.

**H63b, since fixed.** A front's status now names the gateways that it misses. One of 63ae1b46 is still compared by their number.
