# S15: a flood made the agent forget finished connections

**Found by:** the review of 10ca791.

**How it showed.** 300 clients waited in a full worker's accept queue, each with a line acknowledged. A SYN flood came and went. A later drain
exited 0, and reset 246 of them.

**Cause.** The ledger made room by forgetting its oldest handshake, without knowing whether it had finished. No worker reports a socket in an
accept queue, so the bucket left without it. The same held for a cookie that came back after 10 s, a note that the gate had no room for, and a
cookie that only the last agent knew of.

**Fix** (`core/handoff/forgotten.go`). Each of those marks the bucket. A marked bucket has the kernel's connections listed once it is held, in a
handoff or a cession, and what is found stays as a straggler. A report that arrives for such a bucket before the commit aborts the handoff.
The oldest handshake is now the gateway's oldest and not the bucket's, since a bucket that arrived during a flood had none to spare, and so never got room.
Nor can stragglers take all of it.

**Tests.** `TestAForgottenHandshakeThatHasFinishedStaysAsAStraggler` and its neighbours; `TestADrainKeepsConnectionsWhoseHandshakesWereForgotten` in the lab.

**Not taken.** Asking the kernel at each eviction misses a handshake that finishes afterwards. Listing at every handoff would add the whole list to each freeze.

**What failed.** Lists were first spaced by the number of connections. But the kernel also walks a flood's request sockets, so in a flood they took two thirds
of the agent's time, and over 300 handoffs of a drain were aborted. Spaced by what the last one took, and not counted against deadlines, the same drain had none.

**Cost.** A list lengthens a freeze, and only after something was forgotten. Lists take at most a twentieth of the time, unless an accept queue stays full
for 4 ms; then each handoff has one. Their time on a gateway with very many connections has not been measured.

**Review.** A worker that accepted a forgotten handshake between two lists, and then stopped, lost it. Now a handoff that has only looked at the accept queues polls the workers, and its commit waits
for their answers; after 10 ms it lists the sockets instead. The library answers only once it has reported all that it has accepted. A cession always lists.
`TestAWorkerThatSaysNothingLosesNoForgottenHandshakeThatItHasAccepted` shows it.

**A worker with no link** cannot be polled, and after its first second that was overlooked. Now the sockets are listed for as long as any beacon has no linked worker
(`TestEmptyAcceptQueuesSpareNoListWhileAWorkerHasNoLink`). Each handoff in a flood then pays for a list, and otherwise for a look at the beacons.

**A forgotten handshake that finishes after its bucket has left** is [S15b](S15b-latecomers.md).
