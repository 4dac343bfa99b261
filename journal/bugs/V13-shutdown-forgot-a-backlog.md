# V13: after a move, `Shutdown` returned with responses unsent

**Found by:** a reader of the guides, and then a tester of the library.

**How it showed.** A drain moved 20 slow clients. Their new server then called `Shutdown`, got nil, and exited, which reset them. That breaks P156.

**Cause.** A move completes the end of a response by keeping it as a backlog. To `net/http` that connection is idle, so it closed it and was done.

**Fix.** `Shutdown` also waits until the kernel has the backlog of every closed connection, as it would have waited for those handlers. `Server.Close` does not.

**Test.** `TestShutdownWaitsForAResponseThatAMoveCompleted`. Its first version passed without the fix, since `Shutdown` gives 5 s to a connection on which it has seen no request.

**Cost.** A slow client holds up `Shutdown`, until its context ends.

## Wrapped listeners, and the examples

A listener that the application had wrapped hid the backlogs. The library now finds its own by the pointer that `Addr` returns. If the wrapper has an address of its own, `Shutdown` waits for every closed listener of the process.
The test runs in all three ways.

`examples/echo` gave up on `Retire` after 30 s, and its unit killed it after 40. The chat, the website and the adoption guide's server died of SIGTERM. Each now retires, and a second signal ends it (`TestNoExampleExitsWithAClient`).
So with clients and no other worker, a stop waits. A tester found that one idle client at the host's own address then kept the packaged echo from ever stopping.
So after 30 s the echo closes each client once it has been answered in full and is quiet, and then exits (`TestALoneWorkerExitsOnceItOwesNothing`).

A program that exits without `Retire`, `Shutdown` or [`Close`](V13b-an-orderly-exit-lost-a-write.md), or though one has failed, is a crash: its clients are reset. No process is left to send the rest.
