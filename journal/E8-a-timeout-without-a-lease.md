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

**Left: E8b.** Until the lease lapses, a cut looks like a client's own silence, which the timeout is there to end. So one that runs out before the socket's first try after that still ends it, as after one lost keepalive.
A socket outside the cgroup, or one that opened under the last release and has not moved, is not covered.
A tester suggests that the agent sweep all sockets with a TCP iterator as the lease lapses. That was not tried. `TestAUserTimeoutOutlastsACutThatTheLeaseHasYetToShow` is expected to fail.
