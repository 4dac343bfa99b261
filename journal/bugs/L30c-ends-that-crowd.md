# L30c: the ends for a route that stayed away took every turn at the backend

**Found by:** the tester of that fix, [L30](L30-an-end-untold.md)'s, which caused it.

**How it showed.** 3,000 clients left a route that answered 503 unread for good. Long after `--backend-outage`, the backend still had 2,400 requests a second, and an echo on a healthy route took 1.28 s, not 4 ms.

**Cause.** Each end was tried for ever, in the same queue as everything else, and each failed try keeps its turn for 200 ms.

**Fix.** An end that has waited for longer than `--backend-outage` first queues for a sixteenth of the turns (`proxy/internal/hold/overdue.go`), and its path is logged.
By default that is at most 160 failed tries a second, however many wait. It can move while it queues. A proxy that is stopping lifts the limit.

**Test.** `overdue_test.go` counts the tries, and then moves the clients and has every end told. It fails without the fix.

**What lost.** Giving an end up once the backend has answered somebody else: that is L30 again, for one service that is away behind a balancer.
A longer pause between tries: the load would still grow with the number of clients, and a backend that came back would wait out the pause.

**Cost.** After a long outage, ends are told 32 at a time, not 512. They queue behind those of a route that is still away, by 1 s for each 160.
Each end keeps its descriptor until its route answers anything but 502, 503 or 504, or the last proxy that holds it exits. One that was reset still holds up a drain.
Messages are not limited in this way, and never were: clients that spoke to such a route still take turns from the rest.
