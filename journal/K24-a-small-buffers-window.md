# K24: a move shrank a small buffer's window

**How it showed.** With a receive buffer of 4 KiB, one segment of 117 bytes after a move cut the window's limit to a quarter. See [urgent-byte.md](urgent-byte.md).

**Cause.** Linux judges how much a buffer holds from the overhead of any segment that is as large as it expects. `connect` takes that guess from the receive window, which is zero
in a new socket, and so guessed 88 bytes. An accepted socket starts with 536.

**Fix.** A restore sets a window before it connects. The guess is then that of any new connection, and no segment has to be forged.

**Test.** `TestAMoveLeavesASmallBufferItsWindow`. `TestTwins -seed 15636 -seeds 1` took 13 s, and takes 0.04.

**Cost.** One more call for each socket.

**Review, by running.** With buffers of 2 to 16 KiB, both families, with and without scaling, and after one move or three, segments of 1 and 117 bytes did no such harm.
Segments of 600 bytes do cut the limit to 43% of a twin's that has seen larger ones, since Linux never guesses more than 536. One of 1,400 bytes restored it.

**Still open (K24b).** `TestAMoveLeavesASmallBufferItsWindowAfterASegmentOfMiddlingSize` is expected to fail. No fix was built. Only data that arrives in order teaches a socket a larger size,
so a restore would have to forge a full segment and read it out again, in every freeze, and a snapshot would have to carry that size.
