# M1b: a large gateway waits for a dead successor

**Open.** It is left by [the fix of M1](M1-a-full-map-ended-the-agent.md).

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

**Not tried yet.** A sole heir could inherit the buckets that it has not ceded above the dead owner's epoch, in the write that clears its mark. They would need no routes.
That changes who may claim, so the simulation must show the bug first. `TestFullMaps` does not: its weather seems never to keep every other gateway off.

**Test.** `TestAGatewayWithMoreClientsThanRoutesOutlivesItsOnlySuccessor` shows it with gates of 128 routes, and is expected to fail.
Its first draft did not show the bug in one run of ten, when the successor died before the front had read its claims. It now waits until the successor has served new clients.
