# M5: giving back ran out of time

**Found by:** a tester of the limits.

**How it showed.** A gateway with 65,536 buckets was cut off for 5 s. It got about 44,600 back, and a third of its connections then moved to the successor with no command.

**Cause.** The successor began one handoff of 128 buckets every 50 ms, and both sides gave up 30 s after they had begun, however well it was going.

**Fix.**

- The 30 s now run from the last bucket that went back between the same two gateways. Each side counts for itself, so no message has changed. A bucket that was given up stays so.
- A handoff follows as soon as the last has committed. Connections keep about their old pace, since a round of 50 ms ends once it has moved 64. It also ends at a refusal or an abort, and while 64 handoffs wait for the store.
- A successor that owes buckets to several gateways takes them in turn. It used to finish with one first, so the second would have seen no progress.
- A handoff weighs the routes and the ended connections of its buckets, as in [M4](M4-ended-connections-lengthened-the-freeze.md). It could have 25,000 routes to delete while its clients were frozen.

**Tests.** They are in `failover_giveback_many_test.go`. On the tester's fleet, all 65,536 were back after 11 s, on three busy cores.

**Why a return is slow after many short connections.** A gateway that had answered about 300,000 requests in the last minute took 15 and 20 s to get 4,096 buckets back, on the same cores. We expected it to be waiting for lists, which are asked for once a second.
A profile showed that it was working. In 14 s the returning agent used 12 s of processor and its successor 10 s, which is about 40 µs on each side for each ended connection.

| share of the agent's time | returning | successor |
|---|---|---|
| writing and deleting routes in the gate | 14% | 24% |
| the copy of the routes that the agent keeps in a file | 17% | 19% |
| the gate's map of ended connections | 7% | 8% |
| asking the kernel about each listed flow | 15% | |
| collecting garbage | 13% | 11% |

No part is large enough to mend alone. The gain would come from giving no route to what has ended, which [we chose against](../decisions/room-in-the-gate.md). The clients are served all the while, and the wait no longer costs a bucket.
