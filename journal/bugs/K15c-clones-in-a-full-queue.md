# K15c: an old source's segments left its full queue after the target had begun

**Found by:** chaos, seed 88102, and then `relay lab chaos --only queue --edge --faults 12`, which broke `one-sender` in three runs of four.

**How it showed.** Up to 2 s after a move, the source sent one old byte, with a timestamp from before the move.

**Cause.** A full link makes a gateway unheard, so its gate challenges its clients. A challenge is a clone, and no socket is charged for a clone. So the handoff did not wait for it, and its messages overtook it.

**Fix.** The gate's clones, keepalives too, wait in the same line as the handoff's messages, as a SYN-ACK does ([K15](K15-a-queued-syn-ack.md)).
A challenge may now overtake data. It lies before the window, so the client does not take its timestamp.

**Test.** `TestNoChallengeLeavesAFullLinkAfterAHandoffsMessage`. Afterwards four runs of 12 such faults, without the edge, kept every promise.

**Cost.** On a full link, clones go ahead of clients' data: four small packets for a client in 2 s, until one has answered.

**Wrong guess.** That the fix of E3, which had just landed, caused it. The commit before it fails in the same way.

**With no priorities.** In one line for all, the handoff's messages wait behind a clone anyway. They could still pass it where a filter gives Relay's ports a class of their own.
So the gate notes when each flow last had a clone, and the handoff waits for [a marker](K15d-what-a-closed-socket-left.md) that was sent after it (`TestAChallengeIsAwaitedInAQueueWithNoPriorities`).
