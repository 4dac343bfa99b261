# E5: a move that was run again said that nothing remained

**Found by:** a tester of 63ae1b46.

**How it showed.** With the worker paused, `move` and `rebalance` failed as they should. Run again, they exited 0 with `remaining: 0`, and none of 400 connections had moved.

**Cause.** A move answered only for the buckets that it had sent itself, and those had left with the first try.

**Fix.** A move that cannot reach its count from buckets owes what earlier ones left behind. A rebalance waits for such connections where they make a gateway uneven, and then plans again.
Having every move owe them would let one pinned connection fail all later moves.

Three more counts were wrong:

| was | now |
|---|---|
| A move counted TLS handshakes as moved when it chose buckets, and did not wait for them | It owes them if they are over a tenth of what it sent. To wait for every one would add 15 s to each move on a public port |
| A drain that failed before a gateway had reported left it out of `remaining`, which could be `null` | That gateway is asked. `remaining` is always a number, and `uncounted` says if one did not answer |
| A failed `move --count` could say that more remained than the gateway had | It says no more than that |

**Tests.** `move_again_test.go`, `TestARebalanceWaitsForWhatAnEarlierMoveLeftBehind`, `TestNoneRemainOnlyIfEveryGatewayHasSaidSo`.

**A regression, found by a tester.** At first a rebalance waited before it moved anything, so 8 pinned connections kept 300 movable ones on their gateway.
Now it plans as if they had gone, moves the rest, and waits last; they still count in `remaining`, and it fails. Test: `TestAFewPinnedConnectionsDoNotStopARebalance`.
