# M1b: a large gateway waits for a dead successor

It was left by [the fix of M1](M1-a-full-map-ended-the-agent.md).

**Found by:** a tester who read that fix, on a real fleet.

**How it showed.** A gateway with 437,000 clients was cut off for 5 s. Its only successor took its buckets and lost its power, and the cut healed.
Nobody was served for the 100 s that we watched, in two runs of two. With 380,000 clients all were served again. Booting another gateway ended it.
It also showed once with 505 clients, after 7,000 short requests a second.

**Cause.** Three things wait for each other.

1. `thoseThatFit` cedes up to 400,000 routes, and room comes only when an owner asks for the lists. The owner is off.
2. `comeBack` keeps the gateway returning while any bucket is not ceded.
3. `following` deals nothing to a gateway that is returning.

By reading, the last release came back with up to 524,288 routes, and crashed above that. So this is new between those two sizes.
We kept the fix, since the crash took one fault and lasted, and this takes two faults and a fleet with no other fit gateway.

**The simulation first.** It had missed this because every run ends by booting all the machines but one, and a boot is the remedy. `TestSoleSurvivors` has a gateway go unheard, and all the others go off for good as it returns.
Before the fix, 40 of its 500 schedules failed to settle.

**Fix.** If nobody is fit to follow a failed owner, the planner deals each of its buckets to a returning gateway that still claims it. That gateway takes it as any successor would: at a higher epoch, quiet, and with its handshakes in doubt.
No claim is then ahead of its own, so it finishes its return, and inherits the buckets that it had ceded in the usual way. The agent and the protocol are unchanged.

| option | outcome |
|---|---|
| The gateway claims those buckets in the write that clears its mark | This was the tester's idea. It would be a second way to inherit, with its own race against the planners. Not built. |
| Any returning gateway is fit, if no other is | After a cut of the whole fleet, the first to be heard would get every other's buckets at its first review, which is sooner than now. Not built. |
| It says in its question that it has no room | That touches the fewest failovers, but needs a new field, and the simulation would reach it only with small maps. Not built. |
| It inherits only what it still claims | **Chosen.** |

**What the fix could have broken.** A share that only raises its successor's own claim is never overdue, because the fronts steer there already. These shares raise a claim that is beaten, so the fronts steer to the dead.
If the agent had stopped just then, no gateway that booted later would have been dealt them. `Untaken` now looks at whose claim the fronts go by.

**Tests.** `TestSoleSurvivors` passed 30,000 schedules. `TestWhoInherits` and `TestAClaimThatRaisesABeatenOneCanBeOverdue` have the planner's rules.
`TestAGatewayWithMoreClientsThanRoutesOutlivesItsOnlySuccessor` shows it on a fleet whose gates have 128 routes.
Its first draft did not show the bug in one run of ten, when the successor died before the front had read its claims. It now waits until the successor has served new clients.

**Cost.** None that we know of. A planner of 6ddb613d does not know the rule, but any newer one that reads a census applies it.
