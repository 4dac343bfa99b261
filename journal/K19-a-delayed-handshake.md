# K19: a drain ends a handshake that a fault has delayed

**Open.** No fix has been tried.

**Cause.** The agent cannot tell a slow client from a slow path, and a stranger must not be able to hold up a drain.

**Test.** `TestADrainSparesAHandshakeThatAFaultHasDelayed`, which is expected to fail.
It shows the TCP half in the core, which is told nothing of the fault: the socket is ended before the SYN-ACK's repeat at 15 s.

**The fix to try.** Tell the core when the gate has heard no front, or the link has refused a SYN-ACK, and do not count that time. The test must then say so too. A cut beyond the fronts would remain.

**The TCP half, on a second reading.** That fix would buy little, and was not built. A cut from all the fronts that outlasts the repeat at 7 s makes the gateway unheard. Its
buckets' owners then stop their Recalls, and the 10 s begin afresh when it heals. What is left is a cut from one front, or beyond the fronts, or a client that has backed off by more than 10 s.
There the gateway sees a SYN and then nothing, which is just what a flood shows it. It cannot wait longer for the one without letting the other hold up a drain for over 10 s (P97).
