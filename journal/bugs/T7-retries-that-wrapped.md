# T7: the tests' own retry limit ended a socket

**Found by:** a run of the tests; whose is not recorded.

**How it showed.** Once, in a 6.12 guest on a host with a load of about 200, `TestTenThousandMoves/microseconds` failed after 6 s. `Dump` said "socket is not connected".

**Cause.** The tests of `repair` set `tcp_retries2` to 255, since their fence refuses for as long as a test takes. The kernel turns that count into a time, 29,724.6 s.
For a socket that counts microseconds, Linux 6.12 compares it in 32 signed bits, as in [W24](W24-suspension-overflows.md), where it is minus 340 s.
So such a socket ended at its second timeout in a row. It took a move that stalled for most of a second.

**What it was not.** A reset, or a segment that a restore forges. `SO_ERROR` was "connection timed out" every time, and a socket that has never moved ends in the same way.

**Fix.** The tests set 239, which wraps to 34 minutes. Their fence may now refuse 239 probes and not 255. No assertion, load or timeout changed, and Relay did not.
A failed dump now prints the socket's error, its timeouts and the resets on the network.

**Test.** `TestASocketThatCountsMicrosecondsOutlivesAStall`. In a 6.12 guest it failed 5 times of 5 with 255, and passed 10 of 10 with 239. On the host's later kernel it passes with either.

We also starved the first case, by stopping QEMU six times in a row for 600 ms, every few seconds. With 255 it failed 21 runs of 21, three of them in the very same words. With 239 it passed 8 of 8.

**Outside the tests.** Relay never sets `tcp_retries2`, and the default of 15 fits, as does all up to 25. By the arithmetic, on 6.12 a host with 26 to 43 (or some higher values) and
a route with `tcp_usec_ts` loses sockets at their second timeout, whether they move or not.

**Second reading,** by someone who did not make the change. The arithmetic holds: 255 retries are 29,724.6 s, which wraps to -340 s, and 239 wrap to 2,035 s. No assertion changed.
