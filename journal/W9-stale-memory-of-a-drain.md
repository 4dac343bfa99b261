# W9: a stale memory of a drain removed the grace period

**Found by:** the review of 10ca791.

**How it showed.** A gateway was cut off while the store returned empty. An agent that had been stopped since its last drain said that it was drained.
It was declared dead at once, and 20 of 20 live clients were reset.

**Cause.** Of two memories the store keeps "drained", which is the safer mode to boot in. The fronts took that for proof that it had no clients.

**Fix.** The record says when memories differ (`Disputed`). Such a gateway gets its grace period, and counts towards "many are unheard". The shortcut also waits
until every serving gateway is back or dead, since the one that handed it clients remembers the undrain. Asking only the fronts would not do: all of their daemons may have been stopped.

**Tests.** `TestAStaleMemoryOfADrainCostsNoGracePeriod`, `TestAMemoryOfADrainCostsNoGracePeriodWhileItIsInDoubt`, `TestAGatewayIsNotSurelyDrainedIfAnyMemorySaysOtherwise`.

**Cost.** If the stale memory is "serving", a drained gateway that is off holds the restoring up for its grace period, and two of them until `relay dead`. `relay status` says so. The record has a new field.

**Review.** The store was still restored with a disputed gateway off, and with two drained gateways and a serving one off.
