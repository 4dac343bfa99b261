# A drain's limit outlived that drain

**Found by** an outside checker. A worker was paused with one client in its TLS handshake, and the agent was restarted. `drain --within 5s` failed, as it should. The worker was resumed, and a drain with no limit followed.
The client was closed 70 ms after the first drain had exited, with "a drain has reached its limit", and the second drain reported `"handshakes": 1`.

**Cause.** The agent's loop learned a drain's terms by looking four times a second. It was told at once when the time ran out, but not when the drain ended.
For up to 250 ms it went on giving handshakes up, for no drain or for the next one. The worker linked in that time.

**A wrong guess.** I first took it for an order that had waited in the paused worker's link. But that link had gone with the old agent, and the worker's log has the new one only after the resume.

**Fix.** A drain's terms end when it stops working, and its last call of `Intend` has the loop read them. That is in the loop's queue before anybody hears of the result.

**Tests.** `TestADrainsLimitEndsNoHandshakeOnceThatDrainHasFailed` does the same on a fleet. It failed 4 times of 6 before the fix, since it must land in those 250 ms, and passed 20 of 20 after it. `TestADrainsTermsEndBeforeItReports` has the order.

**What is left.** From the code: a worker that is paused and still has its link may be sent the order while the drain runs, and then obeys it when it is resumed. That drain had a limit, so it may end the handshake, but it has reported too early to count it.
