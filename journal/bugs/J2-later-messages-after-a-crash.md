# J2: a backend's crash dropped messages that had never been sent to it

**Found by:** a tester, a model, on the real programs.

**How it showed:** The backend was killed in one call, and was back a second later. Of 21 messages that the client had seen acknowledged, 15 never reached it. None of the 15 was in that call.

**Cause:** After a call in doubt the proxy dropped all of that client's later messages on purpose, so that none would follow a gap. That made a possible loss of one call into a certain loss of many.

**Fix:** They are sent, in order, with `Grip-In-Doubt: N`. See [the decision](../decisions/calls-in-doubt.md).

The same loss had a second way. A balancer that has no server says to continue, and then answers 502. Calls waited behind a probe for only 10 s, and then one was risked. A closed client's calls now wait for as long as the probe fails.

**Tests:** `TestAMessageIsSentAgainOrItsClientIsTold`, `TestDoubtAddsUpAndMovesUntilTheBackendHasHeardOfIt` and `TestAClosedClientsMessagesWaitBehindABalancerForAsLongAsItFails`.

**Cost:** A backend that ignores the header now gets messages after a possible gap, as it already did after its own 500. Their client has been told by 1011.
