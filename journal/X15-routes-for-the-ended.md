# X15: a full target forgot connections that had just ended

**How it showed.** A target that had 200,000 routes for single flows took a bucket without those of its connections in TIME_WAIT. A repeated FIN then drew a reset.

**Cause.** It kept the other half of its 400,000 routes for stragglers. So it did half of a handoff, where it should have refused.

**Fix.** Those routes count like any other. A target that lacks room for them all refuses the handoff, and the source keeps the bucket.

**Tests.** `TestAnEndedConnectionDrawsNoResetFromATargetWithManyRoutes` was expected to fail. `TestATargetWithNoRoomForEndedConnectionsRefusesTheirBucket` is new.

**Cost.** An agent may hold twice as many of them. A gateway that is handed over 400,000 within a minute takes no more buckets, and gives none, until some have expired, which none outlasts a minute.
If they all ended at once, a drain with no other target can stop after its 35 s, and must be repeated. That was not run.

**Still open.** A drain ends a socket that has no descriptor 10 s after its client has acknowledged the FIN (`TestADrainSparesAClosedSocketWhoseClientIsSlowToClose`). A later FIN from that client draws a reset.
No fix was built. By reading: waiting the kernel's minute would let any client fail a drain. A quiet route would only put the reset off, since nobody would acknowledge the FIN,
and would also keep it from a client that sends data and is owed one. What is left is to pass on the number that the socket expects next, so that the new owner's gate can acknowledge that FIN.
