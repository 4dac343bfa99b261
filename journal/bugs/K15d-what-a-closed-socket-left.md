# K15d: a closed socket's segment left a full queue after another gateway had answered

**Found by:** chaos, seed 88102.

**How it showed.** A second try, with the FIN, overtook a segment that had waited for 3 s. The connection closed and its bucket moved. The target answered the client's last FIN, and 1.2 s later the old segment left the source.

**Cause.** A handoff waits for the sockets that it moves, and this one had gone.

**Fix** (`datapath/queue.go`, `awaitsQueue`). When the agent sees that a socket has closed, it sends a marker down the link's queue. The flow stays in the ledger until that has left, as a straggler if its bucket moves meanwhile.
No freeze waits for it, which was [the objection to a marker](K15-a-queued-syn-ack.md). A TIME_WAIT's later ACKs wait in the line of the handoff's messages. The capture's excuse for this bug is gone.

**Tests.** `TestAFlowStaysUntilWhatItsClosedSocketSentHasLeft` in the lab, `TestAClosedSocketsFlowStaysUntilTheQueueHasCleared`, and `queue_test.go` in `datapath`.

A tester found that a new agent knew nothing of the sockets that had closed before it. It now begins no handoff until its first marker has left (`TestANewAgentGivesNothingAwayUntilTheQueueHasCleared`).

**Cost.** While connections close, about 20 empty datagrams a second, addressed to the gateway's own MAC. A drain behind a full link lasts until the queue has turned over once.
A filter that drops markers looks like a full queue, so after 15 s of nothing but refusals they are no longer awaited.

**Left: K15e.** A marker speaks only for its own line (`TestAFlowStaysThoughItsSegmentsWaitInALineOfTheirOwn`, expected to fail).
The kernel frees a socket when its last segment has left, whatever the queue, and can announce that. But it drops announcements under load, and makes none while a child process has the socket, so a drain could wait for ever. That was not built.

**The fix slowed drains,** a tester found. Markers went to the tunnel's port, so a front on the same host dropped them, and its first drain took 15 s (`TestAFrontOnTheSameHostLetsMarkersOut`).
