# G1: a proxy that stopped cut transfers, gave up ends (V9), and was killed by its unit (V4)

**Found by:** a tester of the proxy.

**How it showed.** Uploads and downloads were cut 30 s after SIGTERM. With the backend away, ends were given up after 30 s more, and systemd killed the proxy at 90 s with messages in memory.

**Cause.** The stop knew only of WebSockets, and had three timers.

**Fix.** It waits for requests, messages and ends with no limit, and says every 10 s what it owes (`proxy/internal/hold/stop.go`). It goes on offering its connections meanwhile. Later responses have `Connection: close`. The unit has `TimeoutStopSec=infinity`.

**Tests.** `TestAProxyThatStopsFinishesItsTransfers`, `TestAStopThatIsCalledOffHasGivenUpNothing`, `TestNoUnitKillsAWorkerThatOwesSomething`.

**What failed.** The first fix forgot GRIP streams, and its tester saw a steady reader reset at 1.4 MB of 3 (`TestAProxyThatStopsWaitsForAStreamThatIsBehind`).

**What lost.** [L30b](L30b-a-proxy-that-never-exits.md)'s limit on ends. No limit tells a dead route from a long outage. The worse half of that bug has [another fix](V28-a-new-log-and-a-message-owed.md).

**Cost.** An endless plain response, or a backend that never returns, holds a stop until a second signal. A lone proxy takes no new client meanwhile.
