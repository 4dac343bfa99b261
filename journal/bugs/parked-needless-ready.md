# A parked handler's `Ready` was called without cause during a move

**How it showed.** `TestParkedConnectionsNeedNoGoroutinesAndMoveAsleep` failed about once in a hundred runs, with more calls of `Ready` than connections. No data was harmed.

**Cause.** While one connection was [on trial](V26-a-trial-with-one-client.md), the request to move each of the others woke it. It found no move, so its handler was told that it was ready.

**Fix.** A connection that waits for the trial is not woken. The trial looks at it again when it widens.

**Test.** The same one, with a `Save` of 20 ms, so that the others always wait. Without the fix it made 599 calls for 300 connections, in 3 runs of 3.
