# S9: anybody could fail every drain

**Found by:** the review of 10ca791, which reproduced a known issue.

**How it showed.** Twenty handshakes that were reset and opened again, over and over, held a drain up until it failed. So did one from port 0.

**Cause.** A straggler's tuple is routed to its holder until a follow-up says that it has ended, so it could begin again there, with a new 10 s each time.
A client could do the same with whole connections, and get TLS's 15 s each time. `accept` refuses a connection from port 0, and leaves an orphan that cannot move.

**Fix.** In a drain, the 10 s count from the tuple's first unfinished handshake. Once it has begun again, the tuple is sealed: its route takes no SYN.
The seal is a time in the route, which each Recall renews, so an agent that stops cannot keep a tuple shut. The gate drops a SYN from port 0.
A drain's reasons now name one straggler each, by client, port and process.

**Tests.** `TestOpeningAHandshakeAgainBuysNoTimeFromADrain`, `TestADrainSealsAStragglersTupleOnlyWhileItsOwnerIsHeard`, `TestNoConnectionBeginsFromPortZeroOrOnASealedTuple`.

**What failed.** Sealing a tuple as soon as its first handshake was over. An application may keep a connection that has ended, and its client could then not
come back from the same port. `TestEveryStateSurvivesADrain` showed it.

**Not taken.** Fencing a tuple when a sweep finds no socket misses a client that reopens between sweeps. Destroying each new connection could reset an honest one.

**Cost.** A client that reuses a straggler's tuple twice before its follow-up has to wait for that. A flow's Local route can now hold a time, which an older gate ignores.

**Review.** Both reproductions were run again. A drain that waits 10 s for "unfinished handshakes" after its agent has restarted is older than this fix: a new agent takes each straggler
that has no socket for a SYN cookie.
