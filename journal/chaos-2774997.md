# K19c: a drain does not ask again after a cut

**How it showed.** Chaos, seed 2774997, with routers and a firewall, broke `no-reset-or-fin` for one client. Its gateway answered its SYN, and was then cut off, on and off, for 18 s, and frozen for 7 more.
A drain began 5 s after that, and gave the handshake up at 10 s. No SYN-ACK left meanwhile. The client had backed off to 28 s by then, and its next try drew a reset. None of its bytes had been acknowledged.

**Cause,** by reading and by the test; that run's counters were not kept. A drain [asks such a client again](../docs/design/liveness.md#half-open-connections) every second. But after a time unheard, `is_stray_repeat` keeps repeats in until the gateway knows that the bucket is its alone.
The drain has moved the bucket by then, so it never does.

**Test.** `TestADrainAsksAgainForAHandshakeThatACutInterrupted` is expected to fail. It fails in the same way at 466cba0, so W31f's seal is not the cause. With no lapse of the lease, the repeat leaves.

**No fix has been tried.** The gate could remember that it has had its proof since the doubt. A mistake there would let a second gateway answer (W19).

## Also in that run, and not traced

A client of a gateway that had rebooted broke `prompt-recovery`. One of its tries reached that gateway while its agent was away, and a successor too, and drew no reset. Its next, 53 s later, did.
That resembles H30b, but the judge may instead have missed a fault. It has no test.
