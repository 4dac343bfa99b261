# W70: a backend's restart closed the idle WebSockets that it had asked to hear from

**Found by:** a tester of the proxy and the log.

**How it showed.** A backend set `Keep-Alive-Interval`, and answered 503 for 3 s as it restarted. 19 of 20 clients were closed with 1011. The one that was speaking was kept.

**Cause.** 502, 503 and 504 meant "away" only for a request with `Expect`, and a keep-alive has no body to ask about.
Any status but 200 also ended the client's input, lest a message follow a gap. A keep-alive leaves no gap, so a message that had been acknowledged meanwhile was thrown away for nothing.

**Fix.** A keep-alive that gets one of those three has not reached the backend, as if its connection had been refused. Another status still closes the client, whose messages are now passed on.

**Tests.** `TestAKeepAliveThatMeetsARestartClosesNobody` and `TestAKeepAliveThatFailsCostsNoMessage` fail without the fix. The tester's script closes none of 20.

**Cost.** A backend can no longer close a client by answering its keep-alive with one of those three. As after any keep-alive that is lost, the next comes an interval later.
