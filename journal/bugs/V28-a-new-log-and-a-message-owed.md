# V28: a proxy that could not exit refused every WebSocket

**Found by:** a review of the limits that the documents admitted.

**How it showed.** The log came back empty while a message was owed to a route that was away. New WebSockets got 503 until that route returned.

**Cause.** The proxy stops so as to be restarted, and a stop gives up no message.

**Fix.** If it still owes something after 15 s, it takes the new log's identity and goes on. Its hub has already ended the old log's subscribers.

**Tests.** `TestAProxyThatOwesAMessageGoesOnWithANewLog`.

**What failed.** The fix's tester found that the only router, if it was busy, neither exited nor made the stream again. It now makes it. No test in the repository covers that.

**Cost.** New WebSockets still get 503 for those 15 s.
