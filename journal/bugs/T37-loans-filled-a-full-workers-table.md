# T37: a full worker's loans took the descriptor of a leg

**Found by:** a model that looped every unit test with sockets or a clock, under the race detector on busy cores.

**How it showed.** `TestAFullEdgeThatStopsPassesOnTheClientsThatAreWaiting` failed in 11 runs of 215. The edge lost its link ("the kernel dropped a descriptor"), and its backend saw a connection that ended with no byte.

**Cause.** A worker keeps a slack of descriptors beyond its sockets, and counts a pair's leg from the start. But it duplicated every socket that it was asked for, until the table was full, and a duplicate lasts until the link has sent it.
A leg that the agent sent in that moment had no place. The test's edge has a slack of 64. A real one has at least 256, and a restart asks for up to 512 sockets at once.

**Fix.** A worker makes no duplicate once its sockets and duplicates together leave only its spares and a third of the slack. It then lends its spares, and declines the rest, as it did when the table was full.

| what it counted | failures |
|---|---|
| Nothing | 11 of 215 |
| Duplicates in a link's queue | 4 of 205 on those cores, and 0 of 240 on quieter ones |
| Those, and the ones whose goroutines are waiting for the link | 0 of 175, and the table was never full |

**Test.** The same, unchanged. No test forces that order.

**Cost.** Two atomic additions for each socket that is lent with its descriptor, which we did not time. A worker that is full lends about 155 at once with a slack of 256, where it lent about 225. An application whose own files take over a third of the slack can still fill the table.
