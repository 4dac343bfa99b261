# V13: after a move, `Shutdown` returned with responses unsent

**Found by:** a reader of the guides, and then a tester of the library.

**How it showed.** A drain moved 20 slow clients. Their new server then called `Shutdown`, got nil, and exited, which reset them. That breaks P156.

**Cause.** A move completes the end of a response by keeping it as a backlog. To `net/http` that connection is idle, so it closed it and was done.

**Fix.** `Shutdown` also waits until the kernel has the backlog of every closed connection, as it would have waited for those handlers. `Server.Close` does not.

**Test.** `TestShutdownWaitsForAResponseThatAMoveCompleted`. Its first version passed without the fix, since `Shutdown` gives 5 s to a connection on which it has seen no request.

**Cost.** A slow client holds up `Shutdown`, until its context ends.

**What is left.** A listener that the application has wrapped in a type of its own hides the backlogs.
