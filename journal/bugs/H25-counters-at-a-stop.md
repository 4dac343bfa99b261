# H25: a data race as the agent stopped

**Found by:** the review of 10ca791.

**How it showed.** With `-race`, a drain's goroutine read the gate's counters while the gate was being closed.

**The fix.** `Gate.Counters` and `Close` share a lock, and the first fails after the second. It costs nothing that can be measured.

**The test.** `TestCountersMayBeReadWhileAGateCloses`.

**Review, by running.** Six readers at once, through five closes and after them, with `-race`: no race, and each read after the close failed.
