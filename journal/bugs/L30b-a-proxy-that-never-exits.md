# L30b: one end that could not be told kept a proxy from exiting

**Found by:** the tester of that fix, [L30](L30-an-end-untold.md)'s, which caused it.

**How it showed.** One idle client was on a route that answered 503 unread. The log came back empty, and the proxy, which should exit and be restarted, gave every new client 503 for good.
After SIGTERM it never exited either, nor if the backend had been replaced by one that ignores `Expect`.

**Cause.** `Stop` waited for every WebSocket, and since L30 each waited for ever to tell its end.

**Fix.** `Stop` returns once nothing but ends has been owed for 30 s (`proxy/internal/hold/ending.go`). It logs how many, and adds them to `failures_total`.
It still waits for messages without limit, and the ends go on trying for as long as it does.
The ends of WebSockets that failed to open, which an exit gave up in silence after 5 s, are logged and counted too.

**Tests.** `TestAProxyStopsThoughAnEndCanNeverBeTold` fails without the limit. `TestAProxyThatStopsGivesUpNothingWhileAMessageIsOwed` keeps the limit off messages.

**What lost.** A limit in each WebSocket: it would drop ends while the proxy had to stay for a message anyway.
`--backend-outage` as the limit: it may be set too short for a restart of the backend, or longer than the unit's 90 s.
Sending an end unasked to a backend that has fallen silent: one that is only stuck would lose it.

**Cost.** A backend that is away for those 30 s is never told of those ends, as when a proxy is killed. The count is seldom scraped before the exit, so look in the proxy's own log.
After an empty log, such a proxy refuses new WebSockets for about 35 s, where before L30 it was 6 s.
