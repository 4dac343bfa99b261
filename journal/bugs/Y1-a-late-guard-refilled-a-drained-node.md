# Y1: a guard that was bound late refilled a drained node

**How it showed.** A drained node was uncordoned and drained again while the scheduler was paused. `kubectl drain` found no guard and exited 0. The scheduler then saw the uncordon before the cordon, and bound the pending guard. Within six seconds the cordoned node had a third of the buckets again. It took five tries.

**The cause.** The controller knew of this race, and kept an eviction open for it. But here no eviction was open, and a guard undrained whatever node it ran on.

**The fix.** A guard undrains nothing until the API server has told it that its node is not cordoned. It is bound by then, so every later `kubectl drain` lists it. The controller does not admit a cordoned node either, since its front would draw traffic. Having the controller delete such a guard would have left the same race, only shorter.

**The tests** are the lab's `late_guard`, which makes the binding itself, `TestAGuardThatComesAfterACordonWaitsForTheUncordon` and `TestACordonedNodeIsNotAdmitted`.
