# A worker's pause could count against a handshake

**Found by:** one failure of `TestADrainAllowsAHandshakeTheTimeThatItsWorkerWasPaused`, on a busy host.

**How it showed.** After a pause of 8 s, a drain gave up a handshake as if there had been none.

**Cause,** by reading. A pause was noticed only if it began while the handshake's timer slept, and so not before that goroutine had first run.

**Fix.** Each look is timed from the one before, and the first from when the client was admitted.

**Test.** Only that one, which does not force the race.
