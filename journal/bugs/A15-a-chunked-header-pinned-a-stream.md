# A15: a handler that said "chunked" pinned its stream

**Found by:** a tester of the library.

**How it showed.** A handler set `Transfer-Encoding: chunked`, as Gin's example does. No such stream moved, and the drain failed. That breaks P79.

**Cause.** Any value of that field was taken for a framing that the next host could not carry on.

**Fix.** `chunked` is what `net/http` does anyway, and is allowed.

**Test.** `TestAStreamThatSaysItIsChunkedMovesAndKeepsItsTrailer`.

**Cost.** None known.
