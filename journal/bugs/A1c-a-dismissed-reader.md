# A1c: Tidewater reset a dismissed subscriber that was still reading

**Found by:** the tester of [A1](A1-input-after-close.md)'s fix.

**How it showed.** A subscriber was closed as slow, and kept pinging while it read the rest. If that took over 15 minutes, it was reset before its last messages and `ERR slow`.

**Cause.** Tidewater waited for it with one deadline, which neither progress nor a pause of the worker put off.

**Fix.** The 15 minutes begin again whenever the client acknowledges more. They are counted in twelve steps, so a pause uses up one.

**Test.** `TestADismissedClientIsWaitedForWhileItReads`, which also shows that a client that has stopped is closed.

**Cost.** A dismissed client that reads very slowly keeps its connection for longer. What it is owed is bounded.
