# S15g: a cookie was taken again in a second wait for latecomers

**Found by:** the simulation: flood 7139358, one of 250,000.

**How it showed.** A client connected by a cookie, its first byte was read, and every answer to it was lost. It moved, and its target died. The source inherited the bucket and passed it on, within one flood.
The client repeated its first segment, the source took that for a latecomer's, and an application read the byte again.

**Cause.** A wait shuts out the tuples that left with the bucket. The second wait knew only those that left the second time.

**Fix.** A source that inherits a bucket keeps the tuples of its last wait, for as long as a cookie lasts. It lets one go when it answers a new SYN there.
A bucket that returns by a handoff keeps none: what does not return with it has nearly always ended, and its port may be in use again.

**Tests.** `TestACookieIsNotTakenAgainInASecondWaitForLatecomers`, and the seed in `TestSeedsThatHaveFailed`.

**Cost.** A new client on such a tuple is reset, if the flood loses the note of its SYN and it finishes its handshake after the bucket has left again. None of its bytes was acknowledged.

## The rest

Linux takes a cookie whenever its tuple has no socket. So the same repeat opened a second connection while the source owned the bucket again, and in a later wait after a restart or by way of another successor.

**Fix** (`bpf/handshake/spent.h`). If the kernel has made a cookie in the last two minutes, each dump notes its tuple in the gate. The kernel is shown no cookie for that tuple until it answers a new SYN there, or that time is over.
That depends on neither the bucket's way back nor the agent. The client is reset, like any other of a dead gateway's.

**Test.** `TestACookieIsNotTakenAgainOnceItsConnectionHasLeft`, on a real kernel. It replaces one that wanted the core to remember the tuple.

**Cost.** After a flood, one more call in each dump, and about 200 bytes for up to five minutes.
