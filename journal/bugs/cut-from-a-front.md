# Chaos: a client that is cut from its front

Seed 360605 (`--faults 100 --connections 300 --churn 10`) broke `prompt-recovery`: six clients waited 6.8 s, and "the lack of any fault" explained 5. **The judge was wrong.**

**What happened.** `cut [front1 client1]` lasted 4.5 s. The three clients that the report shows had sent every packet through front1. During the cut the trail has none of theirs,
while gw1 repeats its segment at 0.2, 0.4, 0.8, 1.7 and 3.3 s. TCP's next try came at 6.8 s, and was answered at once. front1 passed its health checks, so the router kept it.

Two other events were near, and are not the cause. gw4's power was cut, but its drain had finished with nothing left, and none of those packets went to it after that.
gw3's agent was killed, but gw1 had the three connections by then, so this is not [K17](K17-held-for-no-agent.md).

**Cause.** The judge counts a packet that the trail shows going into a cut. But the trail sees a bare packet as it leaves the router, and the cut drops it just before.
So this cut left no evidence. It shows only if it lasts over 3.3 s, since the try at that time is within the 5 s that need no fault.

**Correction.** A cut between a client and the front that got its last packet is an obstacle, as one from its gateway already was. It ends early if another front gets a packet.
A connection that begins in the cut has no last packet, so its first counts: seed 136 showed two of those.
The backoff is as long as the cut, and not as the whole stall. The trail now starts with the traffic: it began with the first fault, and so did not know anybody's front then.

**Test.** Nine cases in `TestAStallIsBoundedByTheFaultsThatItMet`, six of which earn nothing. This run has that one fault, and reported 32 clients before:

    relay lab chaos --only cut --faults 1 --seed 159 --connections 200 --churn 10 --round 2s

**Still unseen,** and so reported though Relay is not to blame: a connection that the router moves to a front that is already cut from it, or away from one before its first packet is seen;
and a short cut that takes one try of a long backoff. To judge those, the trail would have to record what the cut drops.

**The suite** cannot meet it. Its seed is fixed, and its one `cut` is between store2 and front2. A new kind of fault would change that draw.

**Review.** Someone who did not write this change read it, and found that it admits only the case above. The seed has not been run again.
