# K53: nobody watched over a gateway that had only stragglers

**Found by** a tester, a model that wrote none of this.

**How it showed.** A drain had left ten downloads. Then all that the gateway sent to the fleet was dropped, though its clients still heard it. It was declared dead, and all ten were cut.
And when such a gateway did lose power, its 60 clients were reset after 54 s, with a grace period of 30.

**Cause.** Challenges, signs and waiters all came from a successor's copies. A straggler's packets follow their flow's route, and are not copied.

**Fix.** The bucket's owner does the same three things for a packet that it forwards to a straggler's holder.
Those signs also come while the holder is well, so an agent now drops any from before it knew of the mark. One from just before a crash would put the death off.

**Tests.** `stragglers_test.go` of the datapath.

**Cost.** A few lookups for each such packet, and the agent deletes those waiters each second.

**Left (H30b).** Waiters do not move with their bucket. If a successor is drained and powered off before the death, its clients are reset when they next send.
