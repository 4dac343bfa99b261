# L31b: a log that was started as the last one exited was refused

**Found by:** the tester of that fix, [L31](L31-two-logs-in-one-directory.md)'s, which caused it.

**How it showed.** A log was signalled and another started at once, with no wait between. 17 of 110 such restarts left no log running, against 1 of 110 before L31. Units wait, and were not affected.

**Cause.** The new log tried the lock once, while the old process still had it for some milliseconds.

**Fix.** It tries for 2 s (`fanout/backbone/lock_linux.go`).

**Test.** `TestALogWaitsForOneThatIsExiting`, on a simulated clock, fails without the fix.

**What lost.** Waiting without limit: a second log that was started by mistake would hang, and say nothing.

**Cost.** Such a log is refused 2 s later. One that takes longer than that to exit must still be waited for.
