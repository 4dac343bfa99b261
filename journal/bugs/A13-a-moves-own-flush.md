# A13: a move's own flush closed streams

**Found by:** a tester of the library.

**How it showed.** A handler set a short write deadline before each of its flushes. A drain closed 25 of 30 streams, and exited 0.

**Cause.** The move flushed under the handler's last deadline, which had passed.

**Fix.** Since [A2](A2-a-flush-that-does-nothing.md), a move writes nothing. Nor does the start of a stream flush any longer, which could meet an old deadline too.

**Test.** `TestAMoveWritesNothingUnderTheHandlersOldDeadline`.

**Cost.** A2's.
