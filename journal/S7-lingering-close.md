# S7: a worker's socket hung the agent

**How it showed.** A local user lent the agent a socket with `SO_LINGER` and unsent data. The agent's loop closed the last descriptor and
waited, and other services' connections stayed frozen.

**The class.** Closing a link does the same, if such a descriptor is unread in it. And a worker can hold its socket's lock, in a page fault, which holds up nearly any call.

**The fix.**
- Every close of a descriptor that came from a worker, and of a link, is interrupted by a signal after a millisecond (`internal/nolinger`).
- The loop makes no call on such a descriptor that takes the socket's lock. A link's reader makes them, or they are *errands*: one goroutine
  for each user runs them in order. Past 1,024, that user's links are not read.
- Package `repair` tells Go's scheduler of every call, or one that waited would stop the process at its next collection.
- An agent that stops waits five seconds for any of these.

**What would not do.** Clearing `SO_LINGER`: the worker can set it again, and an honest one means it.

**Tests.** `TestALingeringSocketHoldsUpNobody` in `lab/test/e2e`, `TestAWorkerThatHoldsItsSocketsLockDoesNotStopItsAgent`,
`TestALinkThatWasNeverAcceptedDoesNotHoldUpAStop`, and those of `internal/nolinger`.

**The cost.** A timer for each close, and two more calls for each dump.

**Still open.** A worker that keeps its socket's lock, which takes something like a FUSE mount, holds up the handoff that has the socket. It holds up the
loop too if that must destroy the socket by its addresses, which has to be done before the next step. We have shown this only on the kernel's twin:
`TestAWorkerThatHoldsTheLockOfASocketWhichMustBeDestroyedDoesNotStopItsAgent` is expected to fail.
