# L3c: an outside NATS loses confirmed messages after three faults

**Found by:** a tester, a model, on the real programs.

**How it shows:** NATS 2.15.3 had three replicas, and synced each write. One follower was down for 4 s. The other restarted on an old or empty disk as the first returned, while the leader was paused for 18 s. The new leader had 3,504 of 3,776, 4,211 of 4,542 and 673 of 1,099 messages. Subscribers got 1011. With the disk kept, none was lost.

**The cause:** Inferred: NATS lets that member vote before it has caught up.

**Open.** No fix has been tried. [A later review](../reviews/limits-and-plain-linux.md) gave it a test.
