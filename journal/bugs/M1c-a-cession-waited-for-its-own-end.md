# M1c: a cession waited for its own end

**Found by:** `TestFullMaps` in CI, once another change to the core had given seed 612489549322388170 a new course. No release had this bug.

**How it showed.** A gateway stayed returning for good, with a route for each straggler that another gateway held. No client was harmed.

**Cause.** Its successor had claimed a bucket, told that holder so, and died with the store. The holder then ignored the older claim of the gateway that came back.
That is mended when the gateway raises its claims, which is the last step of its return. But it first had another bucket to cede, and those very routes left no room for that.

**Wrong guess.** The trace ends with the holder offering its stragglers to a host that knows nothing of them, so we first blamed the floor of epochs after a wipe. The floor was right, and was never applied.

**Fix.** A cession leaves out of its count the routes of all stragglers elsewhere, and not only those of the buckets that it gives up. It still takes no more than the whole map has.

**Tests.** `TestACessionDoesNotWaitForAnotherBucketsStragglers`, and the seed is in `TestSeedsThatHaveFailed`.
