# T13: a test that ended in a move left its target a socket

**Found by:** CI.

**How it showed.** The library's tests passed, and then a listener's goroutines were found to have leaked. Run alone on a full host, `TestNetHTTPServesWhatComesBackAfterItsListenerIsClosed` did so now and then. With the fix, 8,663 such runs did not.

**Cause.** When a test ends, `relaytest` aborts the handoffs that are open, and it told only their sources. A target that had been offered a socket kept it, waiting for a verdict.

**Fix.** The target gets its verdict too. No existing test has changed. `TestATestThatEndsInAMoveLeavesItsTargetNothing` fails without it.
