# L16: Shutdown did not wait for HTTP/2

**Found by:** a tester of the library.

**How it showed.** A server had 20 uploads under way over HTTP/2, and stopped in Go's usual way. `Shutdown` returned nil at once, the process exited, and none was answered.
Their bodies had been acknowledged, and the GOAWAY told the clients not to send them again. Over HTTP/1.1, or with plain `net/http`, all 20 were answered.

**Cause.** `relayhttp` serves HTTP/2 on a copy of the application's server, so that a drain can send GOAWAY and leave the rest alone. The application's server knew nothing of those connections.
So `Close` did not close them either.

**Fix.** For each copy, the application's server gets one connection that has no client (`standin.go`). It is active until the copy has no connections left, and closing it closes the copy.
The application's hooks and handler do not see it.

**Tests.** `relayhttp/shutdown_http2_test.go`, with three settings of `Protocols`. Those of `Shutdown` and `Close` fail without the fix. The tester's script now gets 20 answers of 20.

**What lost.** Waiting in the listener's `Close` would ignore `Shutdown`'s context. Serving HTTP/2 on the application's own server leaves no way to send GOAWAY at a drain.
A connection that stays new will not do, since `Shutdown` closes one after 5 s.

**On the way.** A first draft ignored `Close` until the stand-in was active, so a `Close` just after the first client came would have missed it.
And `Serve` could end without its last GOAWAY, if it ended just after it began or after a drain. `Shutdown` would now have waited for that, so it is always sent.

**Cost.** A goroutine for each listener that has served HTTP/2. `Shutdown` waits for streams that never end until its context does, as in `net/http`, and may return half a second later than it would there.
A server whose `Protocols` has only `HTTP2` is given `UnencryptedHTTP2` too, since it would close the stand-in unread. So it serves a client that begins HTTP/2 without ALPN, which it used to close.
