# W18: a move that had moved nothing reported success

**How it showed.** With the worker paused, `move` and `rebalance` exited 0 with `remaining: 0`, having moved 0 of 100.

**Cause.** A move counted a bucket's connections as moved when the bucket went, and waited only 2 s for stragglers.

**Fix.** It counts the servers' connections that are still here, of the buckets that it sent. It waits for them as a drain does, then reports them and exits 1.
That alone would have let anybody fail a move, or the end of a roll, with an unfinished TLS handshake. So the library now gives the agent that as its reason, and those are not counted.

**Tests.** `TestAMoveFailsForTheConnectionsThatItLeavesBehind`, `TestAMoveWaitsForItsConnectionsButNotForHandshakes`.

**Cost.** Such a move takes 35 s, not 2, and a command that follows it waits. Automatic balancing still waits 2 s.

**Review.** A connection that its client had reset, and that its application still held, counted as left behind, so any client could make a move wait 35 s and fail.
It no longer counts, though a drain still waits for it: `TestAConnectionThatHasEndedIsNotLeftBehind`.
Among clients that came and went, reset, read nothing or left their handshakes unfinished, six moves and three rebalances all exited 0, in 2 to 6 s.

**Still open: W18b.** A handshake that was not counted follows its bucket once it has finished, after the command has said `remaining: 0`.
[The audit saw that twice](promise-check-6.md), 0.1 and 3.3 s late, and `TestNothingFollowsAMoveThatLeftNoneRemaining` shows it. No fix has been tried.
