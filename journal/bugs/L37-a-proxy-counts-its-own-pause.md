# L37: a proxy took its own pause for a slow backend

**Found by:** the tester of clients.

**How it showed.** 300 WebSockets each sent ten messages a second, and the backend answered in 20 ms. One gateway of three was paused for 20 s.
When it woke, 22 clients were closed with 1011, "the backend took too long". 4,356 messages that TCP had acknowledged never reached the backend. That breaks P1, P12 and P25.

**Cause.** The proxy's limits were ordinary timers. They fired as it woke, before it had read the answers in its sockets. After such a failure it passes on no later message, which would follow a gap.

**Fix.** `proxy/internal/awake` notes four times a second that the process is running. A gap of over a second puts off every limit that was running by that gap.
It adds as much again, up to a minute, since after a freeze the backend's TCP may wait that long to repeat its answer. The limits on a dial, a TLS handshake, a turn, an answer, its body, an outage,
the hold of publications, a place in the log, a publish call and the last ends all use it. `net/http`'s own two could not, so the proxy has its own.

Fan-out's limits mostly make it dial again, which harms nobody. One did not: the 10 s for which NATS must say that it has no stream. That now counts at most 2 s between two answers.
`PublishTimeout` still counts a pause, as the log's memory of IDs does. So do the limits on clients, and the 200 ms of known issue W74b.

**Tests.** `TestAPauseOfTheProxyIsNotTheBackendsTime` and `TestAPauseIsNotTimeInWhichTheStreamWasMissing` stop a real process, and fail without the fix.
`TestAHungBackendIsGivenUpAfterAPauseToo`, `TestARequestThatHangsGets504` and `TestABackendWithTLS` pass either way, and guard what was replaced.
The first case now closes nobody and loses nothing. Nor does a freeze of 30 s.

**Cost.** A hung call that spans a pause is given up later, by the pause and up to a minute more. An idle proxy wakes four more times a second.

**What is left (L37b).** A cut between a running proxy and its backend still counts. One of 14 s closed 20 of those clients, since TCP does not try again until 25 s have passed. `TestACutFromTheBackendClosesNobody` shows it.
No fix has been built. Asking the socket whether the request is unacknowledged is not enough: if it is the answer that was dropped, the socket looks just as it does with a hung backend.
The next thing to try is a keepalive each second during a call, and to excuse the time in which those go unanswered. A backend whose host has died would then hold its calls, and a drain, for over a minute instead of 15 s.
Passing on the later messages regardless would give the backend a gap.
