# K19c: a drain did not ask again after a cut

**Found by:** chaos, in the ninth check of the promises.

**How it showed.** The check of the promises found it. Chaos, seed 2774997, with routers and a firewall, broke `no-reset-or-fin` for one client. Its gateway answered its SYN, and was then cut off, on and off, for 18 s, and frozen for 7 more.
A drain began 5 s after that, and gave the handshake up at 10 s. No SYN-ACK left meanwhile. The client had backed off to 28 s by then, and its next try drew a reset. None of its bytes had been acknowledged.

**Cause,** by reading and by the tests; that run's counters were not kept. A drain [asks such a client again](../../docs/design/liveness.md#half-open-connections) every second. But after a time unheard, `is_stray_repeat` keeps repeats in until the gateway knows that the bucket is its alone.
The drain has moved the bucket by then, so it never does. It was the same at 466cba0, so W31f's seal is not the cause.
A lab showed a second way. A drain that begins before the gateway has its buckets back leaves them ceded, and the agent did not ask at all for those.

**Fix.** Such a repeat [goes round](W19b-a-greeting-after-a-cut.md), by a front and the bucket's owner. It did that only while the agent had no proof, though a proof says nothing of a bucket that has left.
The agent now asks for a ceded bucket too, and the gate lets no repeat of one out directly, even if it has seen no reason for doubt.

**Why no second gateway sends after one fault.** Each repeat that is new leaves on the owner's word that the tuple is not its own, and a stale front passes none on. A gate whose agent is down already took that word. The lease is not touched.
After two overlapping faults the owner can be wrong, which is [K19d](K19d-a-repeat-after-two-failovers.md).

**What lost.** The gate could remember that it has had its proof since the doubt. That would not cover a ceded bucket, nor a cut in the middle of a drain, and it was not built.

**Tests.** Each fails without the fix.

| test | shows |
|---|---|
| `TestADrainAsksAgainAfterItsGatewayWasCutOff`, in a lab | A freeze, and then a drain, with the buckets back or still ceded. Before, all six clients were reset in each case. Now none is. |
| `TestADrainAsksAgainForAHandshakeThatACutInterrupted` | The same on the gate. It replaces the expected failure, which had no owner to ask, and wanted the first repeat to leave unasked. It now wants the handshake to finish. |
| `TestAStragglersRepeatStaysInWithoutTheOwnersWord`, `TestNoRepeatOfACededBucketLeavesUnasked` | It does not go too far. |

The audit's `one-way`, `freezes` and `slow-handshakes` passed, with 800 clients, as did 50,000 schedules. The simulation has no model of going round. The chaos seed was not run again.

**Cost.** Nothing goes round in the first 2 s after a doubt, or by a front or an owner of 0.1.0. With those, a ceded bucket's repeats now wait until it is back, even if there was no doubt.
A repeat that has gone round passes for a cookie, so the drain waits its 10 s even if the client answers with a reset. Clients that never answer held it up for 11.5 s after a freeze, as before.

## Also in that run, and not traced

A client of a gateway that had rebooted broke `prompt-recovery`. One of its tries reached that gateway while its agent was away, and a successor too, and drew no reset. Its next, 53 s later, did.
That resembles H30b, but the judge may instead have missed a fault. It has no test.
