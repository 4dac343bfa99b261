# A8: a target with no TLS took TLS connections

**Found by:** a tester of 63ae1b46.

**How it showed.** An echo server was started without TLS on one gateway. The drain exited 0, every client broke, and the application was given their keys as its state.

**Cause.** A layer refused a state that was not its own, but nothing refused a layer's state where that layer was missing. A connection that no application had yet served was not checked at all.

**Fix.** The listener, and each layer for the one above it, refuses a state that begins with a layer's name, unless the check is that layer's. A layer's check is known by refusing version 0.

**Rejected.** Each layer could tell the listener beneath that it is there. But an application's own wrapper would hide it, and all that application's moves would then be refused.

**What failed.** `TestAClientGetsWhatNetHTTPWouldGiveIt` then failed in CI. `relaytest` can move a connection before its target's `Serve` has run, and so before its layer is there. Users' tests would have met that too.
A layer is now missing only once `Accept` has been called, as it always has before a real worker links (`TestATargetThatHasYetToAcceptMayStillAddItsLayers`).

**Test.** `TestATargetWithOtherLayersDeclinesWhateverItsApplicationChecks` tries all 16 pairs of piles.

**Cost.** One more call of a layer's check for each move. An application's `CheckState` is called with a few bytes that it never saved, but only where the layers differ.

**Later,** a reader found that `relayws.Upgrader` did not ask this, so its `MovedIn` could be given the proxy's state. It now does (`TestAnUpgraderRefusesTheStateOfALayerThatItLacks`).
