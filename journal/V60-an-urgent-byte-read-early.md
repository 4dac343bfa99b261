# V60: an urgent byte that was read early is offered again (open)

**Found by:** a reading of the documents of 63ae1b46, which admitted it.

**Cause.** Linux offers an urgent byte though it came out of order. A move leaves such data behind, the client repeats it, and the new socket offers it too.

**No fix was built.** We found no call that shows a mark beyond the queue once its byte is read: `MSG_OOB` fails as it does with no mark, and `SIOCATMARK` speaks only of the queue's head.
To wait for every hole to fill would let any client hold up a drain, and would miss a hole behind unread data.

**Test,** which is expected to fail: `TestAnUrgentByteThatWasReadEarlyIsNotOfferedAgain`.

**Left to try,** says a tester: the gate sees the urgent pointer, and could note it for the dump.
