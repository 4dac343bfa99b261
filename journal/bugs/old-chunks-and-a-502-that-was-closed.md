# The chunks of an HTTP/1.0 response, and the log's word for a 502

**Found by:** a tester, with `http: true`.

**A corrupt body.** A handler of Python's `http.server`, which answers as HTTP/1.0, wrote chunks itself. `net/http` ignores `Transfer-Encoding` there, and the edge stripped the field, so the client got the chunks' lines as its body, with 200.
Such a response now gets 502, as the same request already got 400. Nobody can know which framing its sender meant.

**A wrong line in the access log.** A client that got 502 was logged as `closed`, because dropping the leg forgot that it had failed. A 502 now marks the pair, and so does the reset of a client that never closes.

**Test.** `TestALineSaysThatABackendFailedARequest` has both.
