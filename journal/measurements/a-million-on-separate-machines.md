# A million on one gateway, with the source, the targets and the clients apart

**The question.** On one machine of 32 cores, a quarter of a million connections move in 15 s, and the clients, the source and the targets take each other's cores. What can a source do when nothing else touches its processors, and which side is then the limit?
One machine cannot say, since the three together need more than it has.

A second question rides along. At full size, 166,223 clients of one machine that held 750,000 had no answer to their last `PING`. Does one such client machine show that, with its counters watched?
