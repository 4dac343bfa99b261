# K19: a drain ends a handshake that a fault has delayed

**Open,** but for the faults that a gateway can see.

**Cause.** The agent cannot tell a slow client from a slow path, and a stranger must not be able to hold up a drain.

**Test.** `TestADrainSparesAHandshakeThatAFaultHasDelayed`, which is expected to fail.
It shows the TCP half in the core, which is told nothing of the fault: the socket is ended before the SYN-ACK's repeat at 15 s.

**The fix to try.** Tell the core when the gate has heard no front, or the link has refused a SYN-ACK, and do not count that time. The test must then say so too. A cut beyond the fronts would remain.

**The TCP half, on a second reading.** That fix would buy little, and was not built. A cut from all the fronts that outlasts the repeat at 7 s makes the gateway unheard. Its
buckets' owners then stop their Recalls, and the 10 s begin afresh when it heals. What is left is a cut from one front, or beyond the fronts, or a client that has backed off by more than 10 s.
There the gateway sees a SYN and then nothing, which is just what a flood shows it. It cannot wait longer for the one without letting the other hold up a drain for over 10 s (P97).

**The TLS half.** A pause or a cut was mostly not counted, but nothing allowed for what follows one: TCP has doubled its wait meanwhile, so the client's next try may come as long again afterwards.
In chaos seed 5007 that was 24 s, after a freeze of 30 s. A worker's exit also counted the cut itself. Now a fault that no client can cause earns a handshake its own length, up to 15 s more.

| fault | who sees it | test |
|---|---|---|
| the worker was paused | the worker, whose timer is late (`internal/layer/patience.go`) | `TestADrainAllowsAHandshakeTheTimeThatItsWorkerWasPaused` |
| the gate had no lease | the core, whose `Yield` is then unhurried for connections that are old enough (`outage.go`) | `TestNobodyIsHurriedForWhatAnOutageHasDelayed` |

**Cost.** After such a fault, a handshake that never ends holds up a drain for 30 s, not 15. Any more and the drain would fail, so a fault of over 30 s can still cost one. An agent that restarts forgets the outage.

**Review.** On a lab, five clients sent their ClientHello into a cut of 29 s, and a drain began 2 s after it. With `Unleased` all five finished, at TCP's next try after 54 s, and the drain exited 0 in 29 s,
though a sixth client never spoke. Without it all five were closed. `TestADrainHurriesNoClientWhileItsGateHasNoLease` now follows the event from the gate to the worker. The simulation and its mutations pass.
The two allowances add up, so a cut and then a pause can let a dead handshake fail one drain, which names it.
