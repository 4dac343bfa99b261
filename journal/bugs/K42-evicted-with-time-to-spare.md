# K42: requests were evicted with time to spare

**Found by:** a tester of 923ab93b.

**How it showed.** 200 clients made requests of 1.2 s, and three made ones of 12 s. `--deadline 60s --evict 2/s` reset the long ones after 3 s, though they would have moved.

**Cause.** One look found more requests than the rate could end in time. The evictor then stayed in a hurry for good, and gave each request 1.5 s.

**Fix.** It judges afresh at each look. And even in a hurry a request has a fifth of the time, or 30 s, since nobody can tell that it is about to end.

**Test.** `TestManyShortRequestsGetNoLongerOneEvicted`.

**Cost.** If endless requests need nearly all of a deadline at the given rate, it is missed.
