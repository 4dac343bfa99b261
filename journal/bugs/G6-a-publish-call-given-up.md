# G6: a publish call was given up while it was succeeding

**Found by:** a tester of the proxy.

**How it showed.** A publisher that half-closed got 503, though its items were delivered, so its retry repeated them. A call of 40,000 items got 503 after 29,184.

**Cause.** net/http ends a request's context at the caller's FIN. And the log had 10 s for the whole call.

**Fix.** A call that has been read is finished whatever its caller does. The 10 s begin again with each item that the log takes, and the 30 s for a body with each part.

**Tests.** `TestACallIsFinishedThoughItsCallerHasSentAFIN`, `TestALongCallIsFinishedWhileTheLogKeepsTakingItsItems`.

**Cost.** A call may last for `backbone.PublishTimeout`, four minutes. That limit stays, since the log then forgets the call's IDs.
