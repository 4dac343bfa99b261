# K19: a drain ends a handshake that a fault has delayed

**Open,** but for short faults, and those that the fleet can see.

**Cause.** The agent cannot tell a slow client from a slow path, and a stranger must not be able to hold up a drain.

**The TCP half** (`core/handoff/delays.go`). Both ends double their waits, so after 7 s of loss neither spoke again before the 10 s were over. There are two fixes.

| fault | fix | test, in the lab |
|---|---|---|
| any that heals within the drain's 10 s, seen or not | The agent has the SYN-ACK repeated every second, by giving the kernel the SYN again over loopback. The gate notes its number | `TestADrainAsksAgainBeforeItGivesUpAHandshake` |
| a longer cut between a front and either gateway | The agent reads the fronts' reports each second. The handshake has until 3 s after the last that names either, and 15 s more at most | `TestACutFromOneFrontInADrainCostsNoHandshake` |

In a drain a stranger's SYN draws up to 10 more SYN-ACKs, or 25 in such a cut, which also delays the drain by that long. A pinned map of 512 KiB.
Nothing is repeated for a cookie, a ceded bucket, a listener that is bound to a device, or while the gateway has over 1,000 unfinished handshakes.

**What is left** is a longer cut beyond the fronts. There the gateway sees a SYN and then nothing, which is just what a flood shows it, and the kernel that sent the SYN-ACK is the only one that can take its answer.
So it cannot wait longer for the one without letting the other hold up a drain for over 10 s (P97). `TestADrainSparesAHandshakeThatAFaultHasDelayed` is expected to fail.
Only moving the handshake would cure it: see [S15b](S15b-latecomers.md) for what that would take.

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
