# X46: a killed edge ended plain streams cleanly

**Found by:** a lead from reading the edge.

**How it showed.** After SIGKILL, the client and the backend both read a clean end, in the middle of their streams.

**Cause.** The kernel closes a dead process's sockets with a FIN. The library prevents that only while it holds a backlog.

**Fix.** Each side has a zero `SO_LINGER` until the other's FIN is passed to it.

**Test.** `TestAKilledEdgeResetsTheStreamsThatHaveNotEnded`.

**Cost.** Four system calls for each pair, and two for each move. The reset discards what the kernel had yet to send.
