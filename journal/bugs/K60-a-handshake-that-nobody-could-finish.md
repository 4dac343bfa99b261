# K60: a handshake moved to where nobody could finish it

**Found by:** a tester, with a server on an open port that set `TCP_DEFER_ACCEPT`, and again with a plain one whose clients' last ACKs were lost.

**How it showed.** The drain exited 0 in a second. Its 20 clients were connected, and got neither an ACK nor a reset.

**Cause.** Any port's handshake [moved](../decisions/handshakes-move.md), but an owner can give one only to a worker that takes connections. Its gate dropped the client's segments meanwhile.
By reading, the same held for a server that has not opted in, and for an owner that lacks the service.

**Fix.** A handshake on an open port, or to a server that has not opted in, stays. A drain waits for it and names it, as it does that server's connections.
For the others, a follow-up's offer now names their services, as a demand for no connections. An owner that has no such worker refuses, by the check that it already had.

| option | why not |
|---|---|
| Give it up after 10 s, as in a flood | The drain would still exit 0 and reset a connected client. Only `--evict` does that now |
| The owner refuses it in its vote | By then the source has taken it from its kernel for good |
| Keep every handshake for which the source has no worker | A crashed or retired worker's can be finished only elsewhere |

**Cost.** A forged SYN to such a port holds up a drain until Linux gives it up: by default 63 s on an open port, and 247 s at a worker. Without `--evict`, that drain fails after 35 s and says why.
A refused follow-up also keeps back its bucket's other stragglers.

**Not covered.** A SYN cookie is still waited for only 10 s. If the owner's last worker goes after the move, the client waits for the next, for up to five minutes. A dry run names no handshake.

**Tests.** `TestADrainWaitsForAHalfOpenClientOfAnOpenPort`, `TestADrainThatMayEvictGivesUpAnOpenPortsHandshake`, and the core's `handshakes_stay_test.go`.
The first also passes without the fix, and the others were not tried so. A second tester saw the fix hold on the real programs.

**A wrong step.** The core's first test of the wait proved nothing, for its look at the kernel was stale, and a stale look ends nothing. Its check of `--evict` showed that.
