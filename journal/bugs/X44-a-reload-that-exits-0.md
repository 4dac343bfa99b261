# X44: `systemctl reload` of the edge exited 0 though nothing was applied

**Found by:** a tester of the operator's tools.

**How it showed.** One edit changed a backend, and added a listener on a port that was in use. The reload succeeded, and the old backend kept every client.

**Cause.** The unit checked the file, and sent a signal. Only the running process knows what it will refuse.

**Fix.** That process writes the outcome in its runtime directory, and the unit waits for it.

**Test.** `TestTheUnitsReloadFailsUnlessAllWasApplied`.

**Cost.** None.
