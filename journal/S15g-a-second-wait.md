# S15g: a cookie was taken again in a second wait for latecomers

**Found by:** the simulation: flood 7139358, one of 250,000.

**How it showed.** A client connected by a cookie, its first byte was read, and every answer to it was lost. It moved, and its target died. The source inherited the bucket and passed it on, within one flood.
The client repeated its first segment, the source took that for a latecomer's, and an application read the byte again.

**Cause.** A wait shuts out the tuples that left with the bucket. The second wait knew only those that left the second time.

**Fix.** A source that inherits a bucket keeps the tuples of its last wait, for as long as a cookie lasts. It lets one go when it answers a new SYN there.
A bucket that returns by a handoff keeps none: what does not return with it has nearly always ended, and its port may be in use again.

**Tests.** `TestACookieIsNotTakenAgainInASecondWaitForLatecomers`, and the seed in `TestSeedsThatHaveFailed`.

**Cost.** A new client on such a tuple is reset, if the flood loses the note of its SYN and it finishes its handshake after the bucket has left again. None of its bytes was acknowledged.

**Left, by reading.** Linux takes a cookie whenever its tuple has no socket, on any server. So the same repeat opens a second connection if it comes while the source owns the bucket again.
So it does in a later wait, if the agent has restarted or the bucket came back by way of another successor (`TestACookieIsNotTakenAgainAfterARestart`, expected to fail).
A whole cure would have the gate note the number of every cookie that a connection takes away, as it does for handshakes that move. That has not been tried.
