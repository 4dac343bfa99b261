# A4: the library's own `SO_LINGER` came back as the application's

**Found by:** a tester of the library.

**How it showed.** A client with a backlog moved from a Go worker to the Python one, caught up, and moved back. At `Close` it was reset, and lost 28 of its last 40 answers. That breaks P81.

**Cause.** The library sets `SO_LINGER` to zero while there is a backlog. The protocol let the next worker ignore that, and the library then took the zero for the application's wish.

**Fix.** The cargo now always names the application's own setting, and the library undoes any other zero. So no worker in between has to take part. The Python one now guards its own backlog in the same way, and undoes that itself.

**Test.** `TestABacklogThatPassedThroughLeavesNoResetBehind`. `TestTheLibraryIsNetListenWithAMoveAtAnyStep` shows that the application's own zero still travels.

**Cost.** An application's zero is lost in a move from a worker that does not name it, such as the Python one or one of an earlier release. That `Close` delivers, where it would have reset.
