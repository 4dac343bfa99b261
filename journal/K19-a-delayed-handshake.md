# K19: a drain ends a handshake that a fault has delayed

**Open.** No fix has been tried.

**Cause.** The agent cannot tell a slow client from a slow path, and a stranger must not be able to hold up a drain.

**Test.** `TestADrainSparesAHandshakeThatAFaultHasDelayed`, which is expected to fail.
It shows the TCP half in the core, which is told nothing of the fault: the socket is ended before the SYN-ACK's repeat at 15 s.

**The fix to try.** Tell the core when the gate has heard no front, or the link has refused a SYN-ACK, and do not count that time. The test must then say so too. A cut beyond the fronts would remain.
