# S10d: a dry run named HTTP/2 connections that a drain would end

**Found by:** a reviewer of [the limits](../reviews/what-cannot-be-fixed.md).

**How it showed.** With `WithGoAway` and one idle client, the dry run exited 1, and the drain 0.

**Cause.** The worker listed every pinned connection.

**Fix.** Under `WithGoAway`, `relayhttp` tells the library when such a connection is idle. It is named only if it has been busy for as long as a request of HTTP/1 must be.

**Test.** `TestADryRunPassesAnIdleHTTP2ConnectionThatTheDrainEnds` was an expected failure.

**Cost.** A lock at the start and end of a run of requests. Beneath a wrapper with no `NetConn` it is still named, which errs on the safe side.
