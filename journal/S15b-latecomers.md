# S15b: a forgotten handshake was reset if it finished after a move (partly open)

**How it showed.** Ten clients' last ACKs were held back, a flood pushed their handshakes out of the ledger, and the gateway was drained. Their ACKs then reached the new owner, which reset them.

**Fix** (`core/handoff/latecomers.go`, `bpf/latecomers.h`). If a bucket has forgotten a handshake that is not yet 10 s old, its source names itself as a holder that has yet to
list its stragglers. The new owner then keeps the bucket quiet, as a successor does: it resets nobody, and sends the source a copy of what it has no connection for.
The source's kernel checks the cookie or finds its request socket. What it accepts is fenced until the agent has made it a straggler. The source answers the owner's `List` when the 10 s are over.
Nothing is kept for each handshake, so this holds at any rate of SYNs. No message has changed.

Hosts that share a kernel, as a lab's do, share its secret for cookies, so both would accept one client. The source therefore takes only a copy whose original the owner's kernel answered with a reset.
The copy says so by one bit of the tunnel's source port.

**Tests.** `TestAHandshakeThatAFloodPushedOutFinishesAfterItsBucketHasLeft` in the lab, `TestOnlyACookieThatTheOwnerRefusesIsALatecomer` on real kernels, `TestAHandshakeThatAFloodPushedOutIsAwaited` in the core.
That replaces `TestAFloodCutsNoHandshakeShort`, which asked for a route at the move, and so for a memory without bound. The simulation's `TestFloods` forgets every cookie.

**What the simulation found.**

- A forgotten handshake was missed by the list of sockets if its tuple's last connection had ended while the bucket was busy. Its client had been acknowledged, so that was S15 again (`wouldMiss`).
- A connection whose note was lost had the age of its tuple's last one, and could lose the tuple to a stale socket.
- A sealed tuple kept its client waiting for the whole 10 s. Nothing is sealed during the wait now.

**Cost.** Only for a bucket that leaves within 10 s of forgetting a handshake. For up to 10 s its unknown tuples get no reset, its other stragglers are served but do not follow it, and it cannot move back.
A forgotten request socket repeats no SYN-ACK, since its client may have connected to the owner. Two pinned maps, of 3 MiB.

**Not taken.**

| option | why not |
|---|---|
| move the handshake with the bucket | `bpf_sk_assign_tcp_reqsk` can accept another host's, but needs Linux 6.9, and a GPL licence that the programs do not declare. Repair mode makes no request socket, and nothing puts a socket in an accept queue |
| one cookie for the whole fleet | the same call. And after a failover a repeated first segment would be accepted, and executed, a second time |
| hold the bucket for 10 s, and refuse its SYNs | every new client would wait, to spare the few that are slow |

**Still open.** The wait ends early if the bucket gets a later epoch, or the source's agent restarts, and there is none in a cession, for an owner of an earlier build, or while a holder is unheard.
The source cannot tell the bucket's next owner from a successor. A successor also passes on the segments of connections that live on the unheard owner, and a cookie in one of those must not be accepted twice.
`TestAForgottenHandshakeIsAwaitedThoughItsBucketMovesAgain` is expected to fail.

**S15c, open.** A successor sends its copies to one holder, and the others' clients wait for their lists. If neither holder has an agent, that may be the wrong one for long. That was so for any holder of stragglers,
and a source that awaits latecomers is now one too. `TestFloods` met it in 2 of 50,000 schedules, so `make sim` may report it. Leaving such a source out of the store's list would let an owner whose agent restarts reset its latecomers.
Copies for every holder, or for each in turn, have not been tried. `TestAHolderWithNoAgentDoesNotKeepTheCopiesFromAnother` is expected to fail.
