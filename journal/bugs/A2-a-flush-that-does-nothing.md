# A2: a move left holes in a stream behind middleware whose Flush does nothing

**Found by:** a tester of the library.

**How it showed.** Middleware swallowed or put off `Flush`. A drain then left holes and broken chunks in event streams, repeated a greeting, and exited 0. That breaks P1 and P79.

**Cause.** `Resumable` noted each ID as the handler wrote it, and trusted one `Flush` to send all of that. It also trusted one to mark the end of a greeting on the next host.

**Fix.** IDs are read beneath `net/http`, from the bytes that go to the client (`relayhttp/wire.go`). Only whole events pass, in chunks of our own, so a move needs no flush: the next handler repeats what was still in a buffer.
A resumed stream's greeting is dropped as middleware writes it. If a `Flush` does not come through, a comment is sent behind the greeting to mark its end, and is dropped too.

**What lost.** To flush `net/http`'s own writer would miss middleware's buffers, and race with one that flushes from a timer. To stay until the bytes add up would fail every drain, since a full buffer seldom ends with an event.

**What failed.** A tester broke the first fix. It dropped unflushed events that had no ID, which nobody can repeat, and took an unflushed greeting for such an event, which pinned the stream.
So the handler's writes are read too, and only its own events keep a stream here (`relayhttp/unsent_test.go`).

**Tests.** `TestAStreamHasNoHoleWhateverMiddlewareHoldsBack`. `TestAStreamThatSaysItIsChunkedMovesAndKeepsItsTrailer` shows that a resumed stream now keeps its trailers.

**Cost.** A stream moves only once an ID has been sent, so a handler that never flushes its first stays. The saved state is unchanged.
