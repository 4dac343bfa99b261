# H40: a store at rest seemed to have gone silent

**Found by:** a reviewer of L8d's fix.

**How it showed.** An agent that had been restarted on an idle lab logged `lost track of the store: it has gone silent` every 3 s, for two minutes. The store was well.

**Cause.** A follower reads everything, watches from the next revision, and asks for a sign of life each second. etcd gives none until it has reached the watch's first revision.
So until somebody wrote, the follower gave up, distrusted that member, and read everything again.

**Fix.** The follower already reads each second. A read that finds the store still at the revision that it loaded now counts as a sign of life, since there is nothing to hear.

**Test.** `TestAFollowerDoesNotLoseTrackOfAStoreAtRest`, which fails without the fix.

**Cost.** None. After the first write, the watch has the same 3 s as before.

**Review.** The fix had a fault of its own. Reads go to whichever member is trusted now, and any request that fails can change that. So one member's answers vouched for a watch on another, which might be dead.
The follower then heard of the next write, perhaps a failover's, 2.9 s late. Only the watched member's answers count now (`TestAFollowerLeavesASilentMemberThoughAnotherAnswersItsReads`).

A second review saw that test fail without its repair, and a lab with three stores rest for 12 s with no follower losing track. By reading, a change of the trusted member costs a follower at rest one reload.
The check also read a field that the next load writes. That did no harm, and the race detector did not catch it in four runs; it now reads the watch's own copy.
