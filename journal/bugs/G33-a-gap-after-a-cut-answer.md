# G33: a backend gets messages after a gap, if it dies in its answer

**Found by:** a tester, a model, on the real programs.

**How it shows:** A backend writes each reply as it handles each event. Killed in a request and restarted, it handled messages 1, 2, 3, 11, 12 and 13, in three runs. The client got 1011, and nothing was logged as lost. One that replies only at the end handled 1, 2 and 3.

**The cause:** `exchange` in `proxy/internal/hold/socket.go` calls `lose` only if the status is not 200, and an answer that is cut short keeps its 200. By reading, `readOn` is alike.

**Fix.** A call that lacks a whole answer is in doubt, like one that has none: it is counted, and later messages are dropped. That covers a body that fails, a long answer that the proxy stops reading for any reason, and a body with neither length nor chunks that ends inside an event.

**What lost.** To treat every malformed answer so. One whose end is marked shows that the backend got through the request, so to drop later messages would be a needless loss.

**Test.** `TestNoMessageFollowsAnAnswerThatIsCutShort`, whose six cut answers fail without the fix. It replaces `TestAnAnswerThatIsCutShortCostsNoMessage`, which took a begun 200 for a receipt.

**Limit.** A body with neither length nor chunks that is cut exactly between two events is, by HTTP, whole.
