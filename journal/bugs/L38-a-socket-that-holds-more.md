# L38: after a close frame, the proxy dropped what its socket held beyond 8 MiB

**Found by:** the tester of clients.

**How it showed.** Three clients uploaded over a path of 80 ms. The backend stopped gracefully, and was back after 35 s. Each client that was over 8 MiB ahead lost the rest, though it had seen it acknowledged. That breaks P1.

**Cause.** The proxy read at most 8 MiB after its close frame, "more than a socket can have acknowledged". `tcp_rmem` allows 32 MiB on recent kernels, and an operator may allow more.

**Fix.** The proxy asks the socket how much it holds or has room for, and takes that off `Late`, the count that travels. It asks again at every turn until the client's 5 s are over, and once after that.
So the 8 MiB begin beyond all that was acknowledged by then, even if the close frame waited behind a backlog. They also cover the buffers of TLS and WebSocket, which hold under 256 KiB.
A message counts for no more than it took on the wire, since the proxy agrees to no compression.

An older proxy honours the credit, which is only a negative `Late`. A connection from an older proxy lacks `LastCall`, and is credited when it arrives.

One credit at the close frame would have missed those connections, and a client that has yet to see the frame. A larger constant would have been the same bug.

**Tests.** `TestALargeReceiveBufferReachesTheBackendAfterAClose` (staying, moving, and moving with an older build's state) got 258 of 320 messages without the fix. It needs a large `tcp_rmem` to show that.
`TestAClientThatNeverStopsSendingIsHeardForAWhile` was cut off after 1.2 s without it, and shows that such a client is still cut off. The tester's case now loses nothing, with a client 13 MiB ahead.

**Cost.** A client that ignores the close frame and floods is heard for the whole 5 s, and then for its buffer's size and 8 MiB. A proxy that is stopping waits for that. The state has one more field, which older proxies ignore.

**What is left.** An older proxy that sends the close frame, and keeps the connection, still has the bug. What a client sends over 5 s after the close frame was queued may be dropped, as the guide says.
