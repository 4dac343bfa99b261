# W79: the proxy cut a slow download that was still moving

**Found by:** the tester of clients, with no fault and no move.

**How it showed.** Clients took 2 MB of a 20 MB response at once, and then 16 KB/s. Five of nine were cut after a minute or more, though their TCP had taken bytes at least every 34 s.

**Cause.** Each write had a minute. Linux wakes a blocked writer only when a third of the send buffer is free, and that had grown to megabytes.

**Fix** (`proxy/internal/hold/pace.go`). Each second the proxy asks how much the client has acknowledged. If that has grown, the deadline becomes a minute from the look before.
So a client that stops is still cut within a minute. A response with a length is flushed before its handler returns, since the looks end there.

**Tests.** `TestASlowDownloadIsNotCutWhileItMoves` fails without the fix, with and without TLS. `TestADownloadThatHasStoppedIsCut` guards the limit.
Both shorten the minute. The tester's case now gets the whole response, six times of six. No test covers the flush.

**What was not done.** `TCP_NOTSENT_LOWAT` would keep in its handler a response that now fits in the kernel, where it could not move.
The few bytes that end a chunked response are written after the handler has returned. If just those find the buffer full, they have a plain minute.

**Cost.** A timer for each passed-through response, and a system call for each second that it lasts. Neither was measured.
A client that takes a little each minute keeps its backend's request, and can fail a drain, as S10a has always said. It used to need about 20 KB/s for that, if its buffer had grown.
