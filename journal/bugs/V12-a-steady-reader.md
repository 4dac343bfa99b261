# V12: a client that never stopped reading was reset

**Found by:** a reader of [T16](T16-a-drain-outlasts-the-linger.md), and then a tester of the library.

**How it showed.** A server wrote 300,000 bytes and closed. Its client read 500 a second, and was reset after a minute. With `net.Listen` it got them all. That breaks P71.

**Cause.** A closed connection waited a minute for progress. But the client's kernel opens its window only once much of its buffer is free, so such a reader looks for minutes like one that has stopped.

**Fix.** No sender can tell the two apart, so the wait is now 15 minutes, in the Python worker too. By its source, Linux waits about six. A pause of a Go worker no longer counts, and each such reset is logged, with a running total.

**What lost.** No limit at all: any client could then keep a descriptor, and up to 8 MiB, for good.

**Test.** `TestByDefaultASlowReaderHasLongerThanLinuxWouldGiveIt`.

**Cost.** A client that has really stopped keeps its socket 15 times as long.

## The library's other timers and limits

| which | what it can end | counts our pause | ends with |
|---|---|---|---|
| a minute for a client that has everything and does not close | nothing that is owed | no | nothing more |
| a minute for one that sends after `Close` and takes nothing | output that Linux would have dropped at once | no | a reset, logged |
| `Linger` in a closed listener's queue | only what has no input and no state, or what no worker could take | yes | a reset, if it has input |
| a handshake's 2 minutes, or 15 s in a drain's way; 16,384 at once | a client that no application has seen; but also a page of `relayws.Config.Handler`, though its client makes progress | no | a close, logged |
| a layer's second for its last words | a `Write` that `Close` interrupts | yes | that `Write`'s error |
| 8 MiB of backlog; `MaxState`; the size of a cargo | nothing: the `Write` fails whole, or the move is declined | | |
