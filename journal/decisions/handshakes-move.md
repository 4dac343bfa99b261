# Handshakes move

**Closes** H60b, S15b on hosts with kernels of their own, and K19 for TCP outside a flood. S16b stays open. It reopened W31f, which was [closed with S16c](../bugs/reserved-tuples.md).

**The problem.** A client behind a cut looks like a forged SYN. A drain waited 10 s for either, and then reset the real one. A public address always has a few, so every real drain would have taken 10 s.

## K19: the numbers move, and the socket is made later

The gate notes each SYN and its SYN-ACK until the handshake finishes. Half a second after its bucket has left, a follow-up carries the numbers, for a request socket or a cookie alike.
The owner's gate reports the client's answer. The agent then restores a socket that never existed, and a worker adopts it as a new client, in a handoff whose target is its own source. So a crash there is recovered as in any other.

The half second is for ordinary clients. The owner's gate drops the first answer, so a client whose first bytes are in it has to send them again.

| option | why not |
|---|---|
| Move it in its bucket's own handoff | Every client in mid-handshake would risk that retransmission, and the freeze would grow |
| A request socket on the owner, or a forged last ACK | [Both were tried, and failed](../bugs/K19-a-delayed-handshake.md) |
| The owner repeats the SYN-ACK | It would need all the rules on stray repeats. A keepalive needs only the lease, and a client that lost the SYN-ACK just connects afresh |

Gone: the seal to other clients, with its renewals, which was H60b; the drain's own repeats; and the table of first sequence numbers.
The 10 s remain for a handshake that cannot move: in a flood, or to an owner of 63ae1b46, whose Admit offers no room. There a later client on the same tuple again gets only the rest of those 10 s, as before W31f's fix.

**What the simulation found.** A cookie cannot be withdrawn. Its first gateway inherited the bucket again and accepted it, and the owner, which had only been paused, later finished it too: 3 of about 25,000 schedules.
So the source's gate takes a handshake from its kernel before the Prepare is sent, and never gives it back. That note outlasts the cookie.

**Cost.** This adds more code than it deletes. Each handshake costs a write and a delete in a table. The pinned maps grow by about 8 MiB, by their sizes. Nothing is added to an established connection's packets.
A handshake that has moved needs its owner's agent to finish.

## S15b: the wait for latecomers no longer depends on the owner

This is the second design of [cause 10](../bugs/cause-10-who-has-a-tuple.md#s15b-not-fixed). It was thought to close two ways of five. But all five came from one fear, that the source would accept a moved connection's cookie again.
The source now tells its gate which tuples it gave away. So it can take a refused copy from any owner, a side copy too, and wait after a cession. The epochs, the exceptions and the rule that such a bucket cannot move on are gone.
The simulation no longer excuses the reset of a forgotten handshake after a fault.

The third design was not built. It keeps every real connection on a flooded gateway for the first 10 s of a drain, which is two thirds of a spot node's notice.

**Cost.** If the owner dies in those 10 s, its clients in that bucket are reset only after them. Meanwhile the source, not the unheard owner, gets the copies that can witness a life.

## Review: two ways to take a first segment twice

**A note that could be pushed out.** The notes of handshakes that had left were an LRU of 131,072, so enough forged SYNs gave a cookie back to its kernel. That was found by reading.
Now a note stays in the table of moved handshakes for 130 s, and a handshake moves only if both gateways have room. Otherwise it is waited for, as in a flood.

**One cookie from two gateways.** Gateways that share a kernel answer one SYN with the same cookie. If the owner took the first segment and failed before acknowledging it, the source took the repeat:
`TestASourceDoesNotTakeAFirstSegmentThatAFailedOwnerTook`. Such a source now takes latecomers only in the epoch in which the bucket left. So S15b is open again for them, also after a lost store: a reset is better than a request that runs twice.

| option, not built | why not |
|---|---|
| The owner tells the source of each SYN that it answers | A flood can lose that message |
| The owner sends no cookie during the wait | No new client would connect for 10 s |
| Tell the two SYN-ACKs apart by the timestamp that the client echoes | Not every client has timestamps, and a cookie's is good to 64 ms. It could narrow S15b |

**Memory**, in MiB while empty, from the tables' sizes:

| table | before | now | when it is full |
|---|---|---|---|
| `openings` | 14.5 | 3.6 | the oldest cannot move, and is waited for |
| `moved_openings`, and the LRU | 18 | 2 | none moves |
| `taken` | 16 | 2 | further buckets take no latecomer |

**Three more faults.** Each has a test in `handshakes_moved_test.go`.

| what happened | found by | now |
|---|---|---|
| A holder listed a moved handshake as nothing, so a successor that had answered its SYN ended it. If that was its first gateway, with the same cookie, the client was reset | `TestFloods`, seed 299 | It is listed as half-open. That client waits about 10 s |
| An agent died while it finished one. The next destroyed the socket, but took the worker's report of it for the connection, and forgot the numbers | the simulation | Only the kernel's word ends a moved handshake |
| An owner answered a repeat of the SYN, and the client finished that just as the older numbers moved on. Its socket was destroyed, with any bytes that it had acknowledged | reading | It stays if this kernel's own handshake may have finished |

**A third way to take a first segment twice** was found by the simulation, once an unrelated change had shifted its timing. A gateway moved a cookie to the owner, inherited the bucket while that was unheard,
and answered the repeated SYN with the same cookie. It rightly refused the client's answer, which the owner took. But it then moved the "new" handshake to a third gateway, which had no note of it, and finished it again.
Now the gate reports no handshake that it has already let go: `TestAHandshakeThatHasLeftCannotLeaveAgainThoughItsCookieIsSentAgain`. A drain waits for such a one, as in a flood.
The schedule is rare: 10,000 with false deaths and the old timing did not meet it.

**Churn**, on the lab: 66 short connections a second through four drains, while their last ACKs were dropped, with a cut and an agent's restart. With request sockets all 1,050 got their own bytes back.
With every SYN answered by a cookie, 160 of 3,000 were reset. In a second run each had begun 9 to 12 s before a drain did, which fits the documented 10 s for a cookie.
The gate still has those numbers, so the ledger could keep such a cookie for longer. That was not tried.
Each of those drains took about 10 s, against 1 to 3 s. We did not find out why.

**[Fixed later](../bugs/reserved-tuples.md).** One of 25,000 further schedules of `TestFloods` (seed 101929) kept a drain waiting for 25 s. The owner lost power in the wait for latecomers, and a later one never took the source's list.
The drain's last client was still being served. It is S16c: forged SYNs for that client's tuple came less than 10 s apart, and the owner gave each its time to finish.
`awaiter` bounds that wait, but only for the gateway that the bucket came from. With the bound given to the first holder that answers, the seed passes.
We did not keep that: a later owner cannot tell such a source from a gateway that has returned, and the bound would then end a real client's handshake after any failover. The Prepare would have to name the source, and so would the store.

A stale handshake that moved was [K19f](../bugs/K19f-a-stale-handshake.md).
