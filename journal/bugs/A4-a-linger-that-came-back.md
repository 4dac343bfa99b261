# A4: the library's own `SO_LINGER` came back as the application's

**Found by:** a tester of the library.

**How it showed.** A client with a backlog moved from a Go worker to the Python one, caught up, and moved back. At `Close` it was reset, and lost 28 of its last 40 answers. That breaks P81.

**Cause.** The library sets `SO_LINGER` to zero while there is a backlog. The protocol let the next worker ignore that, and the library then took the zero for the application's wish.

**Fix.** The cargo now always names the application's own setting, and the library undoes any other zero. So no worker in between has to take part. The Python one now guards its own backlog in the same way, and undoes that itself.

**Test.** `TestABacklogThatPassedThroughLeavesNoResetBehind`. `TestTheLibraryIsNetListenWithAMoveAtAnyStep` shows that the application's own zero still travels.

**Cost.** That lost an application's own zero, in a move from a worker that does not name it. So the Python worker now passes `linger` on (`TestAnApplicationsOwnLingerPassesThrough`),
and a zero is kept if the target's listener has it too (`TestAZeroLingerThatTheListenerHasTooIsKept`).

**What is left cannot be fixed.** A worker of 63ae1b46 names nothing unless it has a backlog. Its socket and cargo are the same whether the application set the zero, or this bug left it there.
To keep the second drops output, and to undo the first only turns a reset into a FIN. `TestAZeroLingerFromAnOlderWorkerIsKept` is expected to fail.
