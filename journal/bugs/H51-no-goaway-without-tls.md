# H51: unencrypted HTTP/2 got no GOAWAY

**Found by:** a tester of the library.

**How it showed.** A server had `WithGoAway` and `UnencryptedHTTP2`. Its clients were never asked to leave, and the drain failed after 35 s. Over TLS it took a second. That breaks P80.

**Cause.** GOAWAY was sent by shutting down the copy of the server that has the connections which chose `h2` in TLS. An unencrypted one shows its protocol only when the application's own server has begun to read it, so it stayed there.

**Fix.** At a drain, the connection puts a GOAWAY between two of its client's frames. net/http answers that with its own, finishes the requests and closes, as for `Shutdown`.
Passing the connection to the copy was considered. The application's hooks would see it twice, and its `Shutdown` would need [a stand-in](L16-shutdown-and-http2.md) that only a blocked `Accept` could return.

**Tests.** `TestUnencryptedHTTP2FinishesItsRequestsAndLeaves` and `TestADrainAtAnyByteOfUnencryptedHTTP2EndsItCleanly` fail without it. They would also fail if net/http stopped answering so.

**Cost.** With `WithGoAway`, such a connection starts a goroutine for each frame that it receives. That was not measured. A client that stops within a frame, or a block of headers, is asked only when it has finished that.
