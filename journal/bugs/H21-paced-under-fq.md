# H21: under fq, a slowly paced connection never moved

**Found by:** the review of 10ca791.

**Cause.** A connection moves once its segments have left the host. The longest wait was 2 s, and `fq` keeps a segment for up to 10.

**Fix.** A handoff waits 11 s if every one of its connections has been left behind five times, so that no other is frozen for it.
The source repeats its offer meanwhile, or the target's reservation would lapse.

**Test.** `TestASlowlyPacedConnectionMoves`, whose queue is a model. Once, by hand, under the real `fq` of Linux 6.1 in a guest, a connection paced at 1,000 bytes a second moved in 12 s.

**Cost.** Such a connection is frozen until its queue is empty, though the queued segments go on leaving. An `fq` with a longer `horizon` still keeps it back.

**Review.** The wait is not on the agent's loop. But a whole bucket could be held for it, with its new clients, and so could a connection that had stayed for another
reason. It is now only for stragglers that their sockets kept back (`TestOnlyAStragglerThatItsSocketKeptBackIsFrozenForLong`). Eight such waits could still take every follow-up for 11 s,
so they now have eight turns of their own (`TestPacedStragglersLeaveOthersTheirTurn`).
