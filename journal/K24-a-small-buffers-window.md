# K24: a move shrinks a small buffer's window

**Open.** No fix has been tried.

**Cause.** A restored socket takes the first segment for typical, and judges from its overhead how much the buffer holds. See [urgent-byte.md](urgent-byte.md).

**Test.** `TestAMoveLeavesASmallBufferItsWindow`, which is expected to fail.
After one segment of 117 bytes the window's limit is under half of an unmoved twin's. A full segment mends that. `TestTwins -seed 15636 -seeds 1` shows the case that lasts, and takes 13 s.

**The fix to try.** For a socket whose buffer is fixed and small, forge one segment of the source's usual size while priming, and read it.
