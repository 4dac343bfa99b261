# G7: the backend's early 413 became a 502

**Found by:** a tester of the proxy.

**How it showed.** A backend refused an upload and closed. Up to half of the clients got 502.

**Cause.** net/http takes whichever comes first: the response, or the failure of its next write.

**Fix.** That failure waits until the reading has ended (`proxy/internal/pass/link.go`). A reset that the write has seen is passed to the reader, so a cut body does not look whole.

**Tests.** `TestTheRefusalOfAnUploadReachesItsClient`.

**Cost.** One lock for each write.
