# H50: a drain failed because downloads were in their last piece

**Found by:** a tester of the library.

**How it showed.** A server checked `Moving`, took 200 ms to fetch a piece, and wrote it, as the adoption guide says. With 200 clients and downloads of two or five pieces, every drain failed and said that clients were cut off. All had all their bytes. It is [H15](H15-finished-downloads.md) by another route.

**Cause.** Three closes in a row after `Moving` has closed count as a server that closes instead of handing off. Only a `Write` that the move had unblocked excused one.

**Fix.** So does any `Write` that the application begins after the move has asked, if it does not call `Moving` again before it closes. A layer's last words are no such `Write`.

**Test.** `TestADownloadThatEndsBeforeItLooksAgainIsNotAbandoned` fails without it, over all four stacks. It also shows three faulty handlers that are still reported.

**Cost.** A faulty handler is no longer reported if it learns of the move from a channel that it already had, and then writes before it closes. A close after `ErrMoving` always counts, which is what P70 promises.

**Still open (H50b).** A handler whose last step is a wait that ignores `Moving`, with no write behind it, makes the very same calls as one that `Moving` woke and that closed. These ways to tell them apart lost:

| way | why not |
|---|---|
| count a close only if `Moving` was called after the move asked | it misses `case <-c.Moving(): return`, the likeliest mistake. A drain would cut off all of that server's clients, and exit 0 |
| send on the channel before closing it, to see whether anybody waits | a correct handler could wake and find the channel still open |
| count only a close that follows at once | it misses a handler that cleans up first, or is on a busy host |

`TestADownloadThatEndsWithAWaitIsNotAbandoned` shows it.
