# H65: a backend that hung during a large upload was never timed out

**Found by:** the tester of L40's fix. It is older than that fix.

**How it showed.** A client sent 8 MB to a backend that read none of it. It had no answer after 330 s, with `--backend-timeout 4s`. The proxy kept the backend's connection even after the client's reset, and such clients failed a drain.

**Cause.** The backend's time began only when the whole request had been written, and that write had no limit. An upload's five minutes were a read deadline, and nothing was reading.

**Fix** (`proxy/internal/hold/pass.go`). The timer also runs from the start of the request, for those five minutes and `--backend-timeout`. Then the client gets 504, and the backend's connection is reset.

**Tests.** `TestABackendThatHangsInAnUploadIsTimedOut` shortens the five minutes, and fails without the fix. `TestABackendsTimeoutDoesNotBoundAnUpload` guards the choice below. The tester's case now gets 504 after 304 s.

**What was not done.** Giving each write `--backend-timeout` would answer sooner, but would cut a backend that reads slowly: Linux wakes a blocked writer only when a third of the send buffer is free (W79).

**What is left.** Until the limit such a request can fail a drain, like any slow upload (S10a), even if its client has gone.

**Cost.** None was measured. The request's timer is set twice, where it was set once.
