# U9: a drain gave the store 5 s for its plan

**Found by:** drains on [three clean hosts](../reviews/three-clean-hosts.md); the review of 10ca791 listed it from the record.

**How it showed.** On [three slow guests](../reviews/three-clean-hosts.md) with 65,536 buckets, four drains of five failed: "the store has not taken the plan".

**Cause.** After 5 s a drain made a new plan, which went to the store behind the last. A store that needed longer for each never had the latest.

**Fix.** A drain, or a move, waits for the plan that it has made until its 35 s without progress are up, and says what it is waiting for.

**Test.** `TestADrainWaitsForASlowStoreAsLongAsForAnythingElse`, whose store is a model. The guests have not been tried again.

**Not changed.** Each request to the store still has 2 s, so a store that cannot do one write in that time takes no plan.

**Cost.** A plan that waited long may name a target that has gone meanwhile. Its handoffs are refused, and the next round chooses again.

**Review.** By reading, and by running its test ten times on two cores: the wait ends with the deadline, a cancel, or the 35 s.

A second review ran drains against stores that take 6 s, 34 s, 36 s and an hour, with deadlines of 1 s, 20 s and two hours. Each ended when it should, and each failure named the plan.
