# A tuple is reserved for the handshake that is waited for

**Closes** W31f and S16c. S15b stays open, for the reasons at the end.

**The problem.** Two waits depend on a tuple's handshake: a drain's, if it cannot move, and an owner's, before it gives the tuple to a holder.
If each SYN renews the wait, anybody can make it endless (S16c, flood 101929). If none does, a client that begins late in it is reset (W31f). We had taken those for two bugs.

**Fix.** While it is waited for, the gate answers only a repeat of that tuple's last SYN. So the wait needs no renewal, and everybody who is answered has 10 s.
The owner's bound now counts from the reservation, for any holder. It used to be only for the gateway that the bucket came from, and that rule is gone.
A SYN-ACK on a tuple that was not reserved gets its whole time.

| option | why not |
|---|---|
| The [seal in the flow's route](W31b-a-supposed-handshake.md), as before | On an owner, a route of the flow's own would stop the holder's copies. And it outlived handshakes that finished with no agent (H60, H60b) |
| Move the later client's handshake | An owner may have no room, or be of the last release |
| Bound the wait for every holder, with no reservation | It ends a real client's handshake after a failover |

H60 and H60b do not return. The gate itself ends a reservation when a handshake finishes, a new agent clears them all, and a note from before its start makes none.

**Cost.** A client that follows an abandoned handshake on its port waits, as it did in the last release. A drain writes and deletes one more entry for each handshake that it leaves behind, and the write is in the freeze.
Each SYN, and each finished handshake, costs a lookup in a trie that is nearly always empty. The table of SYNs grows by 0.5 MiB.

**Tests.** W31f's used to deliver the second SYN-ACK whatever the gate had been told, so no fix could pass both it and `TestNoRunOfUnfinishedHandshakesHoldsADrainForLong`.
Now it drains by a real handoff, obeys the reservation, tries a SYN at each second, and also checks the drain's 10 s. S16c's is as it was.

## Two more resets, from fresh schedules

Each seed failed before its fix, and each has a test in the core.

| seed | what happened | now |
|---|---|---|
| 576460753003425061 | A moved handshake's client was cut off for 10 s, and the tuple went to a holder that had only a TIME_WAIT | A TIME_WAIT loses to a handshake at once. The owner keeps its numbers anyway |
| 576460753003451041 | A pair's ended socket became a straggler that its owner did not forward. A stale front sent it a new client's SYN, and the owner reset that client | Such a tuple is sealed. An agent that restarts keeps the seal only until its next follow-up |

## S15b: still open

Gateways that share a kernel answer one SYN with one cookie. After a second change of owner, the source must know whether the owner in between took the client's first segment.
If that one has failed, only the segment can say, and nothing in it is sure to:

| option, not built | why not |
|---|---|
| Go by the timestamp that the client echoes | Some clients have none. A cookie's is good to 64 ms, so a SYN that the network doubles just at the move would still run twice |
| The owner asks the source before it takes any cookie in the wait | Every new client in a flood would depend on a gateway that is leaving, or dead |
| Tell the source when the second change was an orderly one | It leaves the failover, and two gateways would then await the same cookie |
| Compare the kernels' boot IDs | It would clear containers on hosts of their own, but not those that do share one, and no lab of ours could test it |

A reset before any byte is acknowledged is better than a request that runs twice.
