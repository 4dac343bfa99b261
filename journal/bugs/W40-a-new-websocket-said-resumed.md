# W40: a new WebSocket said that it was resumed

**Found by:** not recorded.

**How it showed.** A server used one handler for `Upgrade` and `MovedIn`, and restored its session `if c.Resumed()`, as the adoption guide says. In drains, some new WebSockets
were resumed, with no state. A handler that greets or logs in only new clients would have skipped them. Any client can arrange that, by connecting early and upgrading after a drain.

**Cause.** `relayws.Conn` took `Resumed` from the connection beneath it. Under `relayhttp` that may have moved, or come back from an abort, before the request that upgrades it. So it was in 0.1.0.

**Fix.** A WebSocket is resumed only if it was restored from a state of its own.

**Test.** `TestAWebSocketIsNewThoughItsConnectionMovedBeforeTheUpgrade`, in `relayhttp`. It fails without the fix.

**Cost.** None.

**Review.** With the fix undone its test fails, over TCP and TLS. Every other use of `Resumed` in the layers was read. No fault was found.
