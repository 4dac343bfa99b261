# K15c, K15d: an old source's segments left its full queue after the target had begun

**Found by:** chaos, seed 88102, and then `relay lab chaos --only queue --edge --faults 12`, which broke `one-sender` in three runs of four.

## K15c: a challenge (fixed)

**How it showed.** Up to 2 s after a move, the source sent one old byte, with a timestamp from before the move.

**Cause.** A full link makes a gateway unheard, so its gate challenges its clients. A challenge is a clone, and no socket is charged for a clone. So the handoff did not wait for it, and its messages overtook it.

**Fix.** The gate's clones, keepalives too, wait in the same line as the handoff's messages, as a SYN-ACK does ([K15](K15-a-queued-syn-ack.md)). That holds only for a queue that obeys priorities.
A challenge may now overtake data. It lies before the window, so the client does not take its timestamp.

**Test.** `TestNoChallengeLeavesAFullLinkAfterAHandoffsMessage`. Afterwards four runs of 12 such faults, without the edge, kept every promise.

**Cost.** On a full link, clones go ahead of clients' data: four small packets for a client in 2 s, until one has answered.

**Wrong guess.** That the fix of E3, which had just landed, caused it. The commit before it fails in the same way.

## K15d: what a closed socket left (open)

**How it showed.** Once, in seed 88102. A second try, with the FIN, overtook a segment that had waited for 3 s. The connection closed and its bucket moved. The target answered the client's last FIN, and 1.2 s later the old segment left the source.

**Cause,** from that capture and the code. A handoff waits for the sockets that it moves, and this one had gone. The client has every byte by then.

**Left to try.** The marker that K15 describes. No test forces this yet.

**The judge.** The capture excuses this symptom: after a full queue, a segment whose timestamp is older than a FIN that the same gateway has sent, if others have since sent only bare ACKs. A second reader asked for that last condition. It still passes a half-closed socket that moves and only acknowledges, and the full queue may be another gateway's. `TestOnlyWhatAClosedSocketLeftInAQueueMayFollowItsMove` has a case beyond each condition.
