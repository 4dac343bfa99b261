# J1: an answer that was cut between two events left a silent gap

**Found by:** a tester, a model, on the real programs. [G33](G33-a-gap-after-a-cut-answer.md) had named it as a limit.

**How it showed:** A backend replied to each event as it handled it, with neither a length nor chunks. Killed at the fourth message and restarted, it handled 1 to 3 and 11 to 13. The client stayed open.

**Cause:** An answer that ended with its connection counted as whole if it parsed. A process that dies sends the same FIN as one that has finished.

**Fix:** Only a marked end proves an answer whole (`proxy/internal/hold/doubt.go`). The events of any other are obeyed, and its client is then closed with 1011. That holds for `OPEN`, keep-alives and long answers too. [The decision](../decisions/calls-in-doubt.md) has the options.

**Tests:** `TestAnAnswerThatIsCutShortIsInDoubt` has three new cases, and `TestAnAnswerToOpenWithNoMarkedEndIsObeyedAndThenClosesItsClient`.

**Cost:** A backend that never gives a length or chunks can no longer keep a WebSocket open. The guide asked for one already, and the proxy's log names the cause.
