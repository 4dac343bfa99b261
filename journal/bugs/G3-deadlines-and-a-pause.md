# G3: deadlines counted the proxy's pause, and ended uploads that were moving (V20)

**Found by:** a tester of the proxy.

**How it showed.** After a SIGSTOP, a download was cut, and acknowledged first requests were closed unread. An upload was cut after five minutes, or when its response had been silent for one. A backend that was still reading drew a 504.

**Cause.** They were net/http's deadlines, or timers that watched one direction.

**Fix.** The server has no deadlines (`proxy/internal/pass/client.go`, `trip.go`). Each wait in a body is an `awake.Stall`, which begins again whenever the peer's TCP takes or sends a byte, and leaves out a pause. A client that has really stopped is reset and counted.

**Tests.** `TestAPauseOfTheProxyIsNotAClientsTime`, `TestNoLimitEndsAnUploadThatMoves`, `TestABackendThatIsStillReadingIsNotLate`, `TestAnUploadThatHasStoppedIsResetAndCounted`.

**Cost.** A client that dribbles keeps its request for as long as it likes. A later request's head shares the 10 minutes of the wait for it. What a backend reads from its own socket's buffer cannot be seen. The timers' CPU was not measured.
