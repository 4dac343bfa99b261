# W4: a move closed idle keep-alive connections

**Found by:** the review of 10ca791.

**How it showed.** A drain of the guide's example exited 0, and a minute later all 200 idle clients got a FIN.

**Cause.** net/http takes a connection that has moved for a new one, and gives it `ReadHeaderTimeout` to send a request.

**Fix.** The state says whether the connection has been answered before. If so it gets `IdleTimeout`, and the other timeouts run from the start of
its next request. That includes `ReadTimeout`, which net/http had counted from the move, so that a later request's body would have timed out at once.

**Tests.** `TestAnIdleConnectionKeepsItsIdleTimeoutThroughAMove`. `TestAMoveLiftsNoTimeout` checks that a silent client gains nothing by it.

**Cost.** One byte of state, which 0.1.0 ignores. What comes from 0.1.0 counts as answered.

**Review.** Aborts, a withdrawn move, twelve in a row, and a stray CRLF or one byte before the move, with and without TLS and with all four timeouts set. Nothing was found.
