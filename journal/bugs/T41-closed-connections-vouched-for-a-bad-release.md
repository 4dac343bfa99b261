# T41: closed connections vouched for a bad release

**Found by:** loops of the newest fleet tests, three labs to a pair of cores. `TestNoWayOfMovingHidesABadReleaseOrFeedsIt` failed one of four runs: a drain cut 64 clients off, where 32 are allowed.

**How it showed.** The agents' logs had `moved=72` where every other drain had 8. Just before, the target had been without a worker for a moment, and had lent its buckets back with 16 connections that an earlier bad release had closed.

**Cause.** The product. A closed connection moves too, so that its FIN exchange can end. No application sees it, so nothing can end it on arrival, and it counted as served.
The first handoff held only such connections. It passed its trial, and opened the window. The buckets that leave first are the same each time, so a second try after a failed drain is the likely case.
With a release that closes 200 ms after its first read, the second drain cut off all 392 clients that were left.

**Fix.** The agent tells the core which of the yielded groups are closed already, by their cargo. Those are not on trial and prove nothing, so the next small handoff follows at once. It is the same for a retiring worker, whose first trial has one connection.
If nothing else has moved by the end of their second, they open the window as before. Otherwise a worker that held only closed connections would pass them on one by one.
The protocol is unchanged, since only the source needs to know.

**Tests.** `TestClosedConnectionsDoNotVouchForABadRelease` failed 3 of 3 without the fix. `TestAConnectionThatWasClosedBeforeItMovedIsNoTrialOfItsTarget` has both cases in the core.

**Cost.** A flag in each loan. A drain whose first handoffs have only closed connections begins its trial that much later.

**Limit.** Closed connections still count among a target's arrivals when the share that it has dropped is judged, which makes that share seem smaller.
