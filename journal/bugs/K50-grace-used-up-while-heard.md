# K50: a gateway's grace period ran while a front heard it

**Found by** a tester, a model that wrote none of this.

**How it showed.** gw1 was cut from front1 for 45 s, and served through front2. Then both gw1 and front2 were cut off for 18 s. With `--grace 40s` it was dead after 8 s, and 27 of 27 clients were reset.

**Cause.** Each front counts its own grace period, and a death needs them all. But front2's count went with its report, once a death could [pass over it](../decisions/a-front-that-is-lost-too.md). Draining that front did the same.

**Fix.** A front notes when each other front last heard the gateway. If that one has no report, the death waits for a grace period from then. While it cannot read the store, every front that it has not lost counts as hearing.

**Not chosen:** starting the grace period again whenever a report says "heard". After an election every report is stale for a moment, so a real death would miss its 5 s.

**Test.** `TestAGracePeriodRunsFromWhenALostFrontLastHeard`.

**A regression,** found by another tester: a gateway lost power, the store restarted, and a front was drained. Resets came after 39.5 s with `--grace 20s`, because the guess made without the store stood.
Now a drained front's own report ends the wait (`TestADrainedFrontSaysWhenItsOwnGracePeriodEnds`). If that front is lost instead, the guess still stands, for it may have been right.

**Cost.** None for a host that loses power. The first 2 s of a silence are not noted, so the grace period can start up to 1 s early, out of the 1.25 s that are added to it.
