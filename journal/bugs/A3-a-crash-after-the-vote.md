# A3: cut downloads ended cleanly

**Found by:** a tester of the library.

**How it showed.** A drain moved slow clients with their backlogs. The target's worker was killed as it got its first. Some clients had part of their bytes, and then a FIN. That breaks P140.

**Cause.** While there is a backlog, `SO_LINGER` is zero, so that an exit resets the client. But the socket still counted as `untouched`, so it was rebuilt with its listener's options. The next worker set it again only at `Resume`.

**Fix.** The agent reads the options of any socket that has a backlog from the socket itself. That mends workers of earlier releases too, which a change to the cargo would not have.

**Test.** `TestABacklogIsGuardedFromBeforeTheVote`, on a fleet.

**Cost.** Some thirty more system calls for each such socket.
