# V29: deaths that waited without end

**Found by** a reading of the limits at 63ae1b46.

## A front without its daemon or the store

**How it showed.** A gateway lost power while one front's daemon was stopped, cut from the store, or kept restarting. Its clients were never reset.

**Cause.** That front's kernel goes on vouching, and may hear the gateway. Only its daemon could say otherwise, and only through the store.

| option | why not |
|---|---|
| pass over that front, as over one that is lost | The routers still send it packets, so its word renews a lease. The dead could send. |
| its kernel stops vouching when the daemon stops | With no daemons, the fleet would fall silent. |
| another front only tells its kernel to refuse the gateway | A living gateway that only this front reaches would die because a daemon had stopped. |

**Fix.** Another front gives that kernel errands, signed with its own key: send a heartbeat, say when the gate last answered, and, once it is dying, stop vouching. It counts a lease from the first reply that says so.
An answer to any of those heartbeats starts the grace period again.

**Tests.** `TestADeathDoesNotWaitForAFrontsDaemon` and its neighbours, `TestAFrontsKernelRunsOnlyErrandsThatHaveItsOwnKey`, and on a fleet `TestAFrontsKernelConfirmsADeath`.
`TestAFrontThatCannotConfirmLeavesClientsInSilence` had pinned the bug. It now drops the errands, and demands what it did.

**Cost.** Two signals and a map. The grace period is then the other fronts', though this one may have been given a longer.

**Left.** A death still waits for a front that takes no errand and is not lost: one of 63ae1b46, or one that is heard only by way of the routers. Nothing can stop that from vouching.

## A gateway that is cut from every front, and reaches the store

**Cause.** It is known to live, so it is never declared dead: a reset would lose what it has acknowledged, as [K51](K51-grace-used-up-while-present.md) did.
Its successors' copies reached it, but only a front could give it the lease to answer.

**Fix.** Its agent reads its record twice a second anyway. If that is unheard and alive, no timer can declare it dead within a lease, so the gate gets one from the time of asking. The simulation has this lease too.

It gets none unless a packet has lately reached it. With a lease and no way for answers to come, keepalives and user timeouts would end connections that a lapsed lease spares.

**Test.** `TestAGatewayThatIsCutFromEveryFrontServesByItsSuccessors`.

**Cost.** After a lull, the first answer takes up to a second.

**A bug in that fix.** A tester cut the gateway from one of two successors too. The other's copies kept the lease, and user timeouts ended 11 of 31 connections, which would only have waited before.
So its agent now pings every gateway that may be a successor, and takes this lease only while all answer (`TestAGatewayThatIsCutFromASuccessorTooTakesNoLease`). It notices a new cut up to 2 s late.

**Left.** Its clients wait while none of them sends, or it is cut from any successor.
