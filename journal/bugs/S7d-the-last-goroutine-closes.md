# S7d: a link could still linger for a descriptor that was unread

**Found by:** `TestALinkDoesNotLingerForADescriptorThatIsUnread`, which failed once under the race detector on a busy host. Five of six loops of 300 then hung.

**Cause.** Go closes a descriptor on whichever goroutine uses it last. If that was the one that set the link's deadline, or its reader, the close ran on a thread that `nolinger` does not interrupt. So a worker could hold up whoever had sent to it, for as long as it chose.

**Fix.** The link shuts its socket for reading, and empties it under `nolinger`, so the close has nothing to wait for. The first fix closed a copy of the descriptor last, which left the race in a process with none to spare.

**Test.** `TestALinkDoesNotLingerInTheLastGoroutineToUseIt` forces that order, and so does `TestALinkDoesNotLingerInAProcessWithNoDescriptorToSpare`.

**Cost.** A few system calls as a link ends.
