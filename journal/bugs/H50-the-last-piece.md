# H50: a drain failed because downloads were in their last piece

**Found by:** a tester of the library.

**How it showed.** A server checked `Moving`, took 200 ms to fetch a piece, and wrote it, as the adoption guide says. With 200 clients and downloads of two or five pieces, every drain failed and said that clients were cut off. All had all their bytes. It is [H15](H15-finished-downloads.md) by another route.

**Cause.** Three closes in a row after `Moving` has closed count as a server that closes instead of handing off. Only a `Write` that the move had unblocked excused one.

**Tried, and undone.** Any `Write` that began after the move had asked excused a close, unless `Moving` was called again. That cured it.
But the tester of that fix ran a server that waits in a `select` on `Moving`, says goodbye and closes. The drain cut off all of its 1,003 clients and exited 0, where it used to stop after 137. That is worse than a drain that fails and loses nothing.

The two handlers make the very same calls. These other ways to tell them apart lost too:

| way | why not |
|---|---|
| count a close only if `Moving` was called after the move asked | it misses `case <-c.Moving(): return`, the likeliest mistake. A drain would cut off all of that server's clients, and exit 0 |
| send on the channel before closing it, to see whether anybody waits | a correct handler could wake and find the channel still open |
| count only a close that follows at once | it misses a handler that cleans up first, or is on a busy host |
| count excused closes too, but only 64 in a row | a faulty server with fewer clients loses them all, and the drain exits 0 |

**Fix.** The second of those, after all: see [V5](V5-closes-that-were-not-counted.md).

**Tests.** `TestADownloadThatEndsBeforeItLooksAgainIsNotAbandoned`. `TestAHandlerThatMovingWakesIsBlamedThoughItSaysGoodbye` fails with the fix that was undone.
