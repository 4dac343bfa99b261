# E10: a connection got another listener's options at its second move

**Found by:** a tester of the library.

**How it showed.** A client of a listener with a keepalive of 300 s moved to one with 15 s, and back. It then had 15 s. That breaks P31.

**Cause.** An `untouched` socket is given its worker's listener's options, unread. It stayed `untouched` under a listener from which it had inherited nothing.

**Fix.** The agent clears that flag when it offers a socket to a worker whose listener has other options, on its own host too. To clear it always would have made every later move dearer.

**Test.** `TestAConnectionKeepsItsKeepAliveThroughTwoMoves`, on a fleet.

**Cost.** One comparison for each socket.
