# Chaos seed 9309600: SYNs that were held for ten seconds (K15b, K19b)

**Both open.** Chaos ran 1,000 faults on 4e726c6, with seeds 9309600 to 9309609, at a load of 60 to 226. Nine runs passed. 9309600 broke `one-sender` on 3 connections,
and `no-reset-or-fin` on one. Both are the system's, and have one cause: the hold replays a SYN however old it is. Both are old: their tests show them on e33ec54 too.
The seed has not been run again.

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

`TestAHeldSYNIsNotAnsweredOnceItsClientHasConnectedToASuccessor`, in `datapath`, is expected to fail.

## K19b: a client takes the hold for its round trip

The SYN-ACK echoes the timestamp of the oldest SYN, so Linux measures a round trip of 9.6 s, and sets its timeout to 29 s. That costs nothing until a segment is lost.
We infer that 4338's ClientHello was, perhaps with front1. We held a SYN for 9.645 s on real kernels, and dropped the client's packets for 0.3 s as it sent 1,506 bytes:

| | its probe | all had arrived |
|---|---|---|
| no hold | | 0.6 s |
| held, twice | 21.0 s | 51.7 s |
| client 4338 | 20.6 s | closed at 49.1 s |

Five drains had waited for it by then, and their times add up to the 15 s that a TLS handshake gets. So the worker did as documented, but the delay was Relay's own.
The client saw a minute's wait, then EOF. [An earlier campaign](stricter-chaos.md#what-it-found) met such waits, and allowed for them.

`TestAClientDoesNotTakeAHoldForItsRoundTrip`, in `datapath`, is expected to fail. It shows the round trip, and not the close.

## The fix to try

Have `hold.replayQueue` drop a SYN that has been held for a second, since its client has sent another by then. That should end K15b, and bound the false round trip to a second.
An ordinary handoff is far shorter, so it would not change. After a long hold a client would wait for its own next SYN, which may be as long again; chaos's bound on stalls must be checked against that.
Frames that outlive an agent need their age too. Replaying only a tuple's newest SYN costs no wait, but leaves K15b. Neither was built.
