# W18: a move that had moved nothing reported success

**Found by:** W18: the review of 10ca791, which reproduced a known issue. W18b: the sixth check of the promises.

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
[The audit saw that twice](../reviews/promise-check-6.md), 0.1 and 3.3 s late, and `TestNothingFollowsAMoveThatLeftNoneRemaining` shows it.

We built two fixes, and took both back. Each moved 20 clients and one that had not begun its TLS handshake, with `move --count 100`.

| fix | the command | why it lost |
|---|---|---|
| Count the handshake as left behind: one line, in `cannotMove` | exit 1 after 35.0 s, with `remaining: 1` | The count is true, but one idle socket of anybody's fails a move, a rebalance, or the end of a roll. `TestAMoveWaitsForItsConnectionsButNotForHandshakes` failed. A shorter wait would only fail sooner |
| Let it follow only during a command or a drain: six lines, in the core | exit 0 after 2.0 s, with `remaining: 0` | Nothing moves unasked, but a working connection is then left behind for good, and still not counted. It needs two gateways. We powered off the old one and it hung; with the first fix, by which it had followed, it went on |

The other ways were not built:

- **Count it, and exit 0.** Scripts are told that connections left behind mean exit 1, and that 0 means done.
- **Wait for it, or close it as a drain does.** Anybody could make every move take two minutes, or 15 s. The second also closes a slow client when no host is going down.
- **Move other buckets.** The agent learns of a handshake only by asking for its socket. One idle socket in each bucket would then stop every move, and the balancer.

Once its bucket has gone, a handshake that its client does not finish can only be waited for, closed, counted, or left uncounted; and if left, it follows or it stays. Each is above.
So a fix must either let a stranger fail or delay a move, or move a handshake half done, which `crypto/tls` has no means to save. To follow late is the least harm, since no client notices.

A move now reports those handshakes: see [cause 9](cause-9-what-a-command-reports.md).

The promise check met it twice more, after a roll's last refill, with clients that were starved for 20 s in their TLS handshakes. It is a known issue again, and no longer an exception among the promises.

**Since then,** W18b was closed by [the rule that a gateway has buckets only while it can serve every port](../decisions/buckets-only-while-it-can-serve.md), which restates P39.
