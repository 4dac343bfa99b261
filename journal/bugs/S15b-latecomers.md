# S15b: a forgotten handshake was reset if it finished after a move (partly open)

**Found by:** S15b: first listed by a reviewer of S15's fix. S15c, S15d and W29g: the simulation.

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

**Cost.** Only for a bucket that leaves within 10 s of forgetting a handshake. For up to 10 s its unknown tuples get no reset, its other stragglers are served but do not follow it, and it cannot move again.
A forgotten request socket repeats no SYN-ACK, since its client may have connected to the owner. Two pinned maps, of 3 MiB.

**Not taken.**

| option | why not |
|---|---|
| move the handshake with the bucket | `bpf_sk_assign_tcp_reqsk` can accept another host's, but needs Linux 6.9, and a GPL licence that the programs do not declare. Repair mode makes no request socket, and nothing puts a socket in an accept queue |
| one cookie for the whole fleet | the same call. And after a failover a repeated first segment would be accepted, and executed, a second time |
| hold the bucket for 10 s, and refuse its SYNs | every new client would wait, to spare the few that are slow |

**Still open.** The wait ends early if the store is lost, or the bucket fails over, or is moved on by an owner whose agent has restarted, and there is none in a cession, for an owner of an earlier build, or while a holder is unheard.
The source cannot tell the bucket's next owner from a successor. A successor also passes on the segments of connections that live on the unheard owner, and a cookie in one of those must not be accepted twice.
`TestAForgottenHandshakeIsAwaitedThoughItsBucketFailsOver` is expected to fail. To wait through a failover, every gate would have to know which of its cookies were never used, and the successor
would have to keep the dead owner's clients from their resets for those 10 s. That has not been built.

**A restart of the source's agent** used to end the wait too. The gate remembers it, so the new agent now reads it, and keeps what the kernel has accepted meanwhile
(`TestANewAgentGoesOnAwaitingLatecomers`). One that starts after the 10 s does not.

**On a shared kernel** three tables of refused segments each had a way round: see the reviews below. [What replaced them](S15e-whose-cookie.md).

**S15c.** A successor sent its copies to one holder, and the others' clients waited for their lists. If two holders had no agent, that could be the wrong one for long.
`TestFloods` met it in 2 of 50,000 schedules. Both times the bucket's last owner had stored nothing, and was ranked behind a source that only awaited latecomers. The target of a commit now comes first (H2e, `TestTheTargetOfACommitGetsCopiesBeforeAnEarlierHolder`).
What is left is older than this fix, which makes it likelier: two holders of stragglers, of which neither's gate forwards to the other. No schedule has shown it.
Leaving an awaiting source out of the store's list would let a successor reset latecomers that were acknowledged. Copies for each holder in turn would stall the clients that are served now.

So once a question has gone unanswered, each of up to 16 holders gets a copy (`bpf/side_copies.h`). It goes no further, so copies cannot multiply, and only a connected socket takes it, so no second gateway can accept a cookie by it.
`TestAHolderWithNoAgentDoesNotKeepTheCopiesFromAnother` asked for the route to name the second holder, and now asks that both get copies. `TestASecondHolderGetsCopiesForItsConnectionsOnly` has the gate's part.
It costs a map of about 4 MiB. A straggler to which the first holder also forwards gets each packet twice, until an agent is back.
Copies for every holder at once should cure it, and have not been tried. `TestAHolderWithNoAgentDoesNotKeepTheCopiesFromAnother` is expected to fail.

**S15d** is [fixed](S15d-a-hidden-time-wait.md).

## Review

The first three were caused by the fix. Each is repaired, and its test fails without the repair. `go test ./lab/sim -run TestFloods -seed N` now replays a flood's schedule.

| found | by | repair | test |
|---|---|---|---|
| On a shared kernel, both gateways accepted a latecomer and its first bytes, if it repeated them once the flood had reached the owner | real kernels | a segment that was refused and passed on is kept from the owner's kernel. The table has 4,096 places, so a flood of ACKs can still clear the note | `TestAnOwnerNeverTakesASegmentThatItHasRefused` |
| Repeated SYNs for a latecomer's tuple kept the owner from taking the list, and so held up the source's drain without end | reading, then the core | such a handshake has 10 s from the first list, and no more | `TestSYNsForALatecomersTupleCannotHoldUpItsGatewaysDrain` |
| A second move stalled a latecomer: it ended the wait, or left a repeat of its SYN as a straggler | seeds 97017, 110669, 118348 | the bucket stays until its source has answered, or for 13 s. After that it stays while it has a handshake, as for [a holder that is returning](H2c-a-target-that-stays-away.md) | `TestABucketStaysWhileItsSourceAwaitsLatecomers`, `TestAHandshakeKeepsABucketWhoseSourceNeverAnswers` |
| A holder listed a tuple as empty, a forgotten cookie then opened it, and the owner's verdict destroyed that acknowledged connection | seed 56464 | it is listed again, and a repeated question does not count as that | `TestAVerdictOnAnEmptyTupleDoesNotEndAConnectionThatAFloodHid` |
| A late list made the owner forget a TIME_WAIT that a follow-up was bringing, so a last FIN drew a reset (W29g) | seed 146611 | the kernel is not asked about a busy bucket | `TestARepeatedListEndsNoTimeWaitThatAFollowUpIsBringing` |

The third costs a drain up to 13 s, if it begins just after a flooded gateway has given it buckets. One that follows the end of that gateway's drain waits for nothing.
And while any holder is heard but has no agent, a flood keeps its buckets where they are.

**The first repair was incomplete.** It remembered one segment, and the client's second replaced it. On real kernels, with two or three segments sent and the source still fenced, the owner accepted the repeat of the first
in four runs of four. With one segment it did not. After a first segment of one byte the owner took the second too: Linux accepts a cookie whose sequence number is out by up to 3.

Now a table of its own, `passed_on`, holds the earliest refused segment for a flow and acknowledgement, and the owner's kernel sees nothing within 3 of it.
`TestAnOwnerTakesNoneOfALatecomersSegments` fails without that, in both of its cases. It is for IPv4 alone: over IPv6 it passed with the old gate too, because the client had timed out before its second write, and with a window of one segment never sent it. The guard does not look at the family.
It costs one more pinned map, of 32 KiB. Another flow's refusal can still take the place. By reading, so can the same flow's with a later acknowledgement, once the source has answered it. No test shows either.

**Review of that table.** A cookie is checked by the acknowledgement less the sequence number. So any later segment passes for it, if the client has then received as many bytes as it has sent, as with an echo.
On 6.1 and 6.12 the owner accepted one while the source served the connection, and on 6.1 the client was then seen to hang. On 7.3 the owner's kernel tried it and turned it down. It needs a shared kernel, and cookies on both gateways.
`TestAnOwnersKernelSeesNoLaterSegmentThatPassesForTheCookie` showed it. By reading, the same holds for any connection of a quiet bucket that began with a cookie in the last two minutes.

By reading only: there is no wait unless a handshake was forgotten or a note was lost, and a drain does not end before the gate's wait does. If its agent has restarted it may, but whatever the kernel then accepts is fenced, and never acknowledged.
A first segment that is repeated after its connection has closed with no TIME_WAIT is accepted again, as by any Linux that uses cookies.
The simulation excuses the reset of a forgotten handshake that was never served, but only once an agent has been killed, the store lost, or a bucket may have failed over.

`passed_on` is gone now, and that test passes: see [whose cookie it is](S15e-whose-cookie.md).

**Review of the wait that outlasts an agent.** Without it, its test fails, and the lab's latecomers are reset. With it, 200 of 200 were served when the source's agent was restarted 0.1 s and 0.6 s into a flooded drain. Those drains took 21 s,
since a new agent gives the flood's handshakes their 10 s again. A handoff that is rolled back was only read: it ends the wait with its route.

**Review of S15c.** By reading: a side copy reaches only a connected socket, so it can neither finish a handshake nor draw a stranger's reset. The simulation models that.
One that meets a hold has no hop left, so it is lost, and counted as `drop_hop_limit`. The client sends again. The runbook called every such drop a bug, and no longer does.

**Tried, and not kept: taking a later owner's latecomers on a shared kernel** ([the patch](../patches/S15b-any-owners-latecomers.patch)). The known-bug test then passed. But in the patch's own test, the first owner answered a repeat
of the SYN with the same cookie, accepted the client, and died. The source then accepted its first byte again. It sees the same segments as for a true latecomer, so after a failover it must refuse both.
