# W9: a stale memory of a drain removed the grace period

*[Cause 8](cause-8-death-by-timer.md) has since settled W9c.*

**Found by:** the review of 10ca791.

**How it showed.** A gateway was cut off while the store returned empty. An agent that had been stopped since its last drain said that it was drained.
It was declared dead at once, and 20 of 20 live clients were reset.

**Cause.** Of two memories the store keeps "drained", which is the safer mode to boot in. The fronts took that for proof that it had no clients.

**Fix.** The record says when memories differ (`Disputed`). Such a gateway gets its grace period, and counts towards "many are unheard". The shortcut also waits
until every serving gateway is back or dead, since the one that handed it clients remembers the undrain. Asking only the fronts would not do: all of their daemons may have been stopped.

**Tests.** `TestAStaleMemoryOfADrainCostsNoGracePeriod`, `TestAMemoryOfADrainCostsNoGracePeriodWhileItIsInDoubt`, `TestAGatewayIsNotSurelyDrainedIfAnyMemorySaysOtherwise`.

**Cost.** If the stale memory is "serving", a drained gateway that is off holds the restoring up for its grace period, and two of them until `relay dead`. `relay status` says so. The record has a new field.

**Review.** The store was still restored with a disputed gateway off, and with two drained gateways and a serving one off.

## W9b: an agent that was killed forgot an undrain

**Found by:** reading, to explain [a miss of chaos](../reviews/promise-check-10.md#misses).

**How it showed.** In a lab, the fronts' daemons were stopped, gw1 was undrained and given 20 clients by gw2, and gw2's agent was killed within half a second. Then gw1 was cut off, and the store wiped.
In one run of three it was declared dead within 30 s, though its grace period was five minutes.

**Cause.** An agent pins routine changes up to 2 s late, and an undrain counted as one. So the only daemon that had heard of it came back remembering the drain.
A front does not have that fault. It pins every change of the members before it steers by anything later, and keeps no earlier memory.

**Fix.** An undrain is pinned at once, before the agent acts on it.

**Test.** `TestAnAgentThatIsKilledRemembersTheLastUndrain` fails without it. In six more runs of that lab, spread over the 2 s, gw1 was disputed and kept alive.

**Cost.** Every agent writes its memo once more for each undrain, and so for each turn of a roll. That was not measured.

## W9c (open): so does one that reboots

If gw2 reboots while the store is empty, no memory of the undrain is left. In two runs of two, gw1 was then declared dead early. `TestAGatewayWhoseUndrainWasForgottenHasItsGracePeriod` is expected to fail.
No fix has been tried. The fronts see just what they see of a drained gateway that is off. To give those their grace period too would let any two of them hold up the restoring until `relay dead`.
