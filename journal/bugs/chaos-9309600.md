# Chaos seed 9309600: SYNs that were held for ten seconds (K15b, K19b)

**Found by:** chaos.

**Both fixed.** Chaos ran 1,000 faults on 4e726c6, with seeds 9309600 to 9309609, at a load of 60 to 226. Nine runs passed. 9309600 broke `one-sender` on 3 connections,
and `no-reset-or-fin` on one. Both are the system's, and have one cause: the hold replayed a SYN however old it was. Both are old: their tests show them on e33ec54 too.

| time | from the logs and the capture |
|---|---|
| 10:28.96 | gw3's agent is filtered off, 30 ms into a drain of gw2. Seven handoffs then wait for gw3 |
| 10:29.34 | client 4338 dials |
| 10:38.10 | front1 loses its power |
| 10:38.22 | gw2 takes over 827 buckets |
| 10:38.38 | a short connection ends well on gw2 |
| 10:38.96 | gw3's agent is back. 30 ms later gw3 answers that connection's SYN, and client 4338's |
| 10:40.00 | gw3 repeats 4338's SYN-ACK. Its first keepalive, 15 s later, shows that this finished the handshake |
| 10:59.61 | gw3 answers a segment of 4338's, and acknowledges no byte |
| 11:28.07 | its worker closes 4338, whose TLS handshake "was holding up a drain". Within a millisecond its first bytes arrive |

**Inferred,** since the clients' packets are not kept: gw3 had voted, so it held the SYNs of those buckets until it heard the decision. The tests below begin from that state.

## K15b: a held SYN is answered after its client has connected elsewhere

The client's next SYN went to gw2, which had taken the bucket. gw3 then replayed the earlier ones. Its SYN-ACK acknowledges the same SYN as gw2's.
The report shows one of the three connections, and we take the others to be alike.

The judge is right. It excuses two answers only while a gateway is unheard, as the documents do, and the fronts heard gw3 throughout.
No client noticed. In the test the connection is still open, and carries on.

`TestAHeldSYNIsNotAnsweredOnceItsClientHasConnectedToASuccessor`, in `datapath`, shows it.

## K19b: a client takes the hold for its round trip

The SYN-ACK echoes the timestamp of the oldest SYN, so Linux measures a round trip of 9.6 s, and sets its timeout to 29 s. That costs nothing until a segment is lost.
We infer that 4338's ClientHello was, perhaps with front1. We held a SYN for 9.645 s on real kernels, and dropped the client's packets for 0.3 s as it sent 1,506 bytes:

| | its probe | all had arrived |
|---|---|---|
| no hold | | 0.6 s |
| held, twice | 21.0 s | 51.7 s |
| client 4338 | 20.6 s | closed at 49.1 s |

Five drains had waited for it by then, and their times add up to the 15 s that a TLS handshake gets. So the worker did as documented, but the delay was Relay's own.
The client saw a minute's wait, then EOF. [An earlier campaign](../decisions/stricter-chaos.md#what-it-found) met such waits, and allowed for them.

`TestAClientDoesNotTakeAHoldForItsRoundTrip`, in `datapath`, shows the round trip, and not the close.

## The fix

The gate notes the time in a SYN that it holds, and drops one that comes back after 0.75 s (`drop_old_syn`, `bpf/held_syns.h`). Linux repeats a SYN after a second at the soonest,
so a SYN that is answered is its client's latest. An ordinary handoff is far shorter, and has not changed.

- **Why the gate, and not the agent.** An agent learns of a frame only when it reads it. After a pause, or a restart with the hold kept, every SYN would have looked new.
- **Why not a second.** The repeat would then race with the replay.
- **Why not each tuple's newest SYN.** That costs no wait, but it may be many seconds old, so both bugs would remain.
- **Mixed builds.** The time never leaves the host. A frame that an earlier build held has none, and is replayed. An earlier build ignores it.

**Tests.** The two above lost their marks. The first now stops watching once every held SYN has been dropped. `TestASYNAgesWhileTheAgentIsStopped` also failed without the fix, and
`TestASYNOutlivesAShortHold` guards the other side.

The seed was run once more, with the fix, at a load of about 140. It passed, with 21,385 handoffs. A seed repeats the faults and not their timing, so that says less than the tests do.

**Cost.** After a long hold, a client whose latest SYN is too old waits for its next, as after any loss. Linux 6.5 and later send them at 1, 2, 3, 4, 5, 7, 11, 19, 35 and 67 s, and earlier ones at
1, 3, 7, 15, 31 and 63 s. So client 4338 would have connected at 11 s, not 9.6. A client whose own deadline comes first fails to connect, though the hold had ended. Chaos's bound on stalls already allows a handoff
that is stuck to take a packet, and was not changed.

**What is left.** Each gate counts for itself, so a SYN that a source holds and then its target may be 1.5 s old. The clock wraps every 550 s, so one in 700 of the SYNs that are held for longer is still replayed.
A client that repeats its SYN sooner than 0.75 s can still get two answers, if its bucket fails over in that time.

**Review.** The fix stands. The three tests fail with the old gate, the changed one too: it stops watching only when no held SYN is left to answer. They passed eight times with `-race` on a busy machine.
All 16,384 ages were tried, and only the first 23 ticks pass. A second hold keeps the first one's time, and a checksum on a frame that was never held is ignored.
`TestAHeldSYNsTimeDoesNotLeaveTheHost` is new, and forwards one; the other ways out were only read, and each clears the field. Holds that follow one another with no gap were not run:
if each lasts `h` seconds, a SYN gets through `0.75/h` of the time.

The run above had a p99 stall under faults of 108 s, against 57 s before the fix. Another with the fix passed with 55 s, and 28,582 handoffs. Those are stalls of established connections, which send no SYN.
Its longest began with a chain of faults that lasted 33 s, and ended at TCP's next try, at about 55 s. The try after that is at 108 s. The run that took so long was not traced.
