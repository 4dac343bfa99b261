# M6: planners without the store kept a failover waiting

**Found by:** a tester of the limits.

**How it showed.** In a fleet of 20, all 19 planners were cut from the store, and three survivors were not. No client of a dead gateway was reset in 90 s.

**Cause.** A planner took a question though it could not read a census, and its asker waited 4 s. An asker falls back on its own planner only if no other takes the question, so it went round the 19 for ever.

**Fix.** A planner refuses a question at once if the store has not answered it for 5 s, or if it has not seen the asker's generation. The asker goes on to the next, and to its own if all refuse.

It does not remember a refusal, as it does a silence. Otherwise, for 30 s after an outage of the store, every agent of a large fleet would read its own census.
For the same reason it still does not fall back when planners are only slow.

**Tests.** `TestAFleetRecoversThoughNoPlannerReachesTheStore` kept buckets quiet for its whole minute without the fix. On the tester's fleet, the longest wait for a reset is now 24 s, as it is with a planner in reach.

**Cost.** While no planner has the store, a question costs a short call to each of them. A planner of 6ddb613d still takes questions that it cannot answer.
