# G29: the time for a request's head counted a cut, and could end as one arrived

**Found by:** a tester's lead, and [G3](G3-deadlines-and-a-pause.md)'s own cost.

**How it showed.** A client connected just before a cut of over 30 s, and was closed. By reading, a head that began at the end of the 10 idle minutes was cut off.

**Cause.** Neither timer looked at the socket.

**Fix** (`head.go`). A new client that has missed a TCP keepalive gets the 10 minutes. An idle one that has just sent something gets 30 s more, once.

**Tests.** `TestACutIsNotANewClientsTime`. `TestAHeadThatBeginsAtTheEndOfTheIdleTimeHasItsOwnTimeOnce` tests only the decision.

**Cost.** A client that sends nothing at all keeps its socket until the keepalives end it, after 150 s. One that had been idle for 15 s when the cut began is still closed, like any idle one.

**No bug.** `closeStall` is 15 minutes and counts no pause, so it outlasts any cut that TCP would. A slow head costs no more than an idle connection, and moves.
