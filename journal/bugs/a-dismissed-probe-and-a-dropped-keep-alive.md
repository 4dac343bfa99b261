# Two plain uses of the proxy that unreleased fixes had broken

**Found by:** a tester of the proxy. Neither was released.

**A dismissed probe.** A backend that ignores `Expect`, and answers the probe without reading it, never got a client's message. Such an answer settled nothing, so the events waited for ever for `100 Continue`.
It does show that the backend is running. So the client's own call now waits a second more than twice that time, and then goes unasked. `TestABackendThatIgnoresExpectAndDismissesProbesIsServed`.
The cost: a backend that dismisses probes, and leaves out `100 Continue` only when slow, is mistaken for one if it is slow twice.

**A dropped keep-alive.** A graceful restart of the backend closed 915 of 1,000 idle clients that had a `Keep-Alive-Interval`. That request has no body to hold back, so any failure counted as an answer that might be lost.
It is now skipped if the connection is reset with no byte of an answer, or was closed before it came. `TestAKeepAliveThatIsResetClosesNobody`.
A backend that reads it and then closes still closes its client, since that is how a crash looks. One that aborts with a reset after acting is not noticed.

**Also:** an `OPEN` that timed out, or whose answer was broken, got no `DISCONNECT`. The call now goes on for as long again after the client's 504, and the `DISCONNECT` follows. `TestAnOpenThatIsAnsweredTooLateIsFollowedByItsEnd`.
