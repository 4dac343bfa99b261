# E8: a user timeout ran on while the gateway had no lease

**Found by:** a tester of 63ae1b46.

**How it showed.** A server with a `TCP_USER_TIMEOUT` of 10 s wrote during a cut of 25 s, and its sockets timed out. A low `tcp_retries2` does the same.

**Cause.** TCP counts the time since its first try, though the gate let none out.

**Fix.** A `sockops` program in the agent's cgroup suspends the timeout of a socket whose segment the gate has kept in, and gives it its whole time again afterwards (`bpf/timers/timeouts.h`).
The gate cannot set an option, so it calls that program with a forged segment that has an unknown TCP option. No daemon need run.
The brief lapses of an idle gateway with no daemons do not count, or a client that had gone would never time out.

| also weighed | why not |
|---|---|
| The gate acknowledges what it keeps in | Those bytes would be lost |
| Workers suspend their own timeouts | An agent that may be stopped would have to tell them, and a server on an open port has no link |
| Call the program for every segment | Every connection would pay for it, all the time |

At first an agent that borrowed the socket took the suspension over. A tester replaced a worker in a cut, and all 40 clients were reset as the loan ended. Each side now ends only its own.

**Test.** `TestALapsedLeaseOutlastsAUserTimeout`, which also sees the timeout end a client that has gone.

**Cost.** One call for each connection in the cgroup, as it opens. While a timeout is suspended, `getsockopt` shows one of six days.

## E8b: a timeout that ran out before the socket's next try

**Cause.** After a keepalive or a segment that was lost early in the cut, TCP's next timer may end the socket without sending anything. The gate then never hears of it.

**Fix** (`agent/lapse.go`). As the lease lapses, the agent lists the sockets that await an answer, and makes each send an ACK. The gate keeps that in, and suspends the timeout as for any other.
A TCP iterator would have needed a second way to suspend a timeout, and a running agent to end that.

**Tests.** `TestAUserTimeoutOutlastsAKeepaliveThatWasLostBeforeTheLapse`, `TestAnUnansweredSocketIsMadeToSendAsTheLeaseLapses`. `TestALapsedLeaseOutlastsTheShortestUserTimeout` has E8's first case, of 1 ms.

**Cost.** Two lists of the sockets for each lapse.

**Left.** Until the lease lapses, a cut looks like a client's own silence, which the timeout is there to end. To outlast the one, a timeout would have to be late for the other, so that part has no fix
(`TestAUserTimeoutOutlastsACutThatTheLeaseHasYetToShow`, expected to fail). A socket outside the cgroup, or one that opened under the last release and has not moved, is still not covered.
