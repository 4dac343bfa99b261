# X40: a dial that waited 10 s for its client's move pinned that client

**Found by:** [a starved run of CI](T21-a-starved-run-of-ci.md).

**How it showed.** One pair of the edge never moved, and the drain failed.

**Cause.** A straggler may not dial. Its worker could not tell a move that was slow from one that would never come, so after 10 s it dialled from the host.

**Fix.** The agent decides (`group_dial.go`). It gives up after 10 s in which the bucket's owner is silent or refuses the client, and otherwise after a minute, which is more than a drain waits.
The edge's 20 s now count only a dial from the host, so that wait is not held against a backend.

**Tests.** `TestAStragglersDialWaitsLongerForAMoveThatIsOnlySlow`, `TestADialThatWaitsLongForItsClientsMoveLeavesItMovable`.

**What lost.** A leg for the straggler, in the bucket that has left. Only its owner knows which tuples are free, and that is the gateway which is slow.

**Cost.** Such a client may wait a minute for its first byte, also if the store goes away just then.

**What is left (X40b).** With no agent, nobody can choose an egress tuple or let its SYN out. The client is then served from the host or not at all, and Relay's own failure must not stop traffic. That also holds for a move that never comes.
An agent that has ended now has the 5 s that a silent one has, since a restart can take over 2 s.
