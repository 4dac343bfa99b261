# K19: a drain ends a handshake that a fault has delayed

**Found by:** the TLS half: chaos (seed 5007). The TCP half: not recorded. The review of 10ca791 listed both from the record.

**Open,** but for short faults, and those that a gateway can see.

**Cause.** The agent cannot tell a slow client from a slow path, and a stranger must not be able to hold up a drain.

**The TCP half** (`core/handoff/delays.go`). Both ends double their waits, so after 7 s of loss neither spoke again before the 10 s were over.
The agent now has the SYN-ACK repeated every second, by giving the kernel the SYN again over loopback. The gate notes that SYN's number. So a fault that heals within 9 s costs nothing, whether or not anybody sees it.
`TestADrainAsksAgainBeforeItGivesUpAHandshake`, in the lab, fails without it.

**Built and removed:** reading the fronts' reports, and waiting up to 15 s longer while one could not hear either gateway. Its test passed without it, since such a front stands down within 4 s.

**Cost.** In a drain a stranger's SYN draws up to 10 more SYN-ACKs. A pinned map of 512 KiB.
Nothing is repeated for a cookie, a listener that is bound to a device, or while the gateway has over 1,000 unfinished handshakes. For a ceded bucket, see [K19c](chaos-2774997.md).

A cookie could be repeated in the same way, but by reading that does harm. A client that has sent bytes answers with its next sequence number, which fails the cookie's check, and so draws a reset.
Left alone it repeats its first segment, which passes.

**What is left** is a longer cut beyond the fronts, or from a front that cannot stand down. There the gateway sees a SYN and then nothing, which is just what a flood shows it, and the kernel that sent the SYN-ACK is the only one that can take its answer.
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

**Review of the repeats.** An outside judge of what gateways send found no second sender in its rounds of half-open connections and of a full link. By reading: a repeat is the kernel's own, and meets every fence.
Reflection is at most 1,000 SYN-ACKs a second from a draining gateway, and 10 more for each SYN.

## Moving the handshake: two attempts

A drain must end within 10 s of a forged SYN (P97), and until the cut heals that looks just like a real client. So no wait can cure this, and the handshake itself must leave the host.
Two ways were run on real kernels, with a Linux client whose packets were dropped until afterwards. Both failed there, so neither was built into the agent.

| attempt | result |
|---|---|
| The source forges the last ACK over loopback. The connection is then accepted, and moves like any other | It works if the client's ACK was lost. If the SYN-ACK was lost, the client cannot connect, where today its next SYN succeeds. And the application is given a connection for every forged SYN |
| The target makes the same request socket. A SYN that meets a TIME_WAIT is answered with that one's next number plus 65,537, so a TIME_WAIT that is made in repair mode chooses the number | The numbers match, but nothing sets a request socket's timestamp, whose offset is a secret of each host. 4 of 5 clients hung: all those for which the target's was behind |
| The same, with timestamps left out of the SYN | 5 of 5 were served. But the client had agreed on timestamps, and RFC 7323 tells it to drop every segment that has none. Linux does not; others would hang where they are now reset |

A third way does work in the kernel: the owner keeps the handshake's numbers and no socket, and makes one in repair mode when the client's next segment comes. A Linux client that had sent bytes into a cut
was served in three runs of three, with timestamps from across their range. One that waited for a greeting sent nothing, so the owner would also have to repeat the SYN-ACK, for every forged SYN too.
It was not built into the agent. It needs new state in the gate and in the Prepare, which a flood could fill, and a way to give a worker a connection that no listener has accepted. It would cure neither cookies nor TLS.

## A late ClientHello

The promise check showed a client that was silent for 17 s, sent its ClientHello, and was closed 2 s later.

| fix | test |
|---|---|
| A client that has sent nothing is handed off as a new one, a second after a drain first asks for it. One that comes back three times gets its 15 s, as before | `TestADrainMovesAClientThatHasYetToBeginItsHandshake`, `TestAClientWhoseHelloIsDelayedOutlastsTwoDrains` |
| The 15 s begin again when the client acknowledges an answer, up to 25 s in all. Input alone earns nothing, since a stranger can trickle it | `TestAHandshakeThatGetsFurtherEarnsTimeButNotForEver` |

**Cost.** A stranger can hold up a drain for 25 s, not 15. A silent client's two minutes begin again at each move.

**Tried, and failed: moving a half-finished TLS handshake by replaying it.** The target would run `crypto/tls` on the same input, with the same seed for `Config.Rand` and the same time, and skip what was already sent.
Under Go 1.26 none of 60 replays gave the same flight. With `GODEBUG=cryptocustomrand=1`, which is the application's to set, 40 of 40 did for X25519 and P-256, and none of 20 for X25519MLKEM768, the default.
