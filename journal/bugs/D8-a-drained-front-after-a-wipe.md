# D8: a drained front stayed `draining` after a wipe

**Found by:** a tester of stored data.

**How it showed.** A front was drained and powered off, and the store was wiped. After its boot it showed as `draining` for good. That breaks P132.

**Cause.** The others put it back as `draining` on purpose: their memory may be stale, so barriers must wait until it speaks for itself. But after a boot it had nothing to say.

**Fix.** Such a record says that it was drained. Its daemon confirms that once it is withdrawn, and has been idle for longer than any lease that it gave.

**Test.** `TestADrainedFrontThatWasOffInAWipeIsDrainedAfterItsBoot`.

**Cost.** None. It still shows as `draining` while it is off.
