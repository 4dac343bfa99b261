# W24: suspending a timeout ended the socket

**Found by:** the review of 10ca791.

**How it showed.** On Linux 6.12, a socket with microsecond timestamps that was lent with data in flight ended at its second retransmission.

**Cause.** `Suspend` adds 2^30 ms to the user timeout. For such a socket that kernel multiplies the timeout by 1,000 in 32 bits, where 2^30 x 1,000 is zero.

**Fix.** Such a socket also gets 2^20 ms, which is 17 minutes and survives the multiplication, unless its own timeout is that long already.
The kernel's arithmetic holds no more than 35 minutes.

**Test.** `TestASuspendedTimeoutIsLongInMicrosecondsToo`, in `repair`. It does that arithmetic on any kernel, and also lets the timer run.

**Cost.** One system call for each loan. If an agent is rolled back in the middle of a handoff, such a socket is left with a user timeout of 6 days.

**Review.** A second engineer checked the arithmetic at its edges, and that a socket which is suspended twice comes back to its own timeout.

**Second review, by running.** On 6.12 and on a later kernel, over IPv6, sockets with six timeouts from none to 33 minutes outlived three retransmissions, and got their own timeouts back.
By reading, one of over 17 minutes is not lengthened on 6.12.
