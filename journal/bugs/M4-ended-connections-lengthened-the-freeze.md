# M4: ended connections lengthened the freeze

**Found by:** a tester of the limits.

**How it showed.** Two gateways answered 6,000 short requests a second for a minute. A drain of 250 connections then stalled them for 285 to 423 ms at p99, with 9 to 16 aborts. With no requests it was 4 ms.

**Cause.** A handoff tells its target of every connection that has ended in its buckets in the last two minutes, so that a repeated FIN gets its answer. The target writes those to its gate during the freeze, and the source destroys their TIME_WAITs at the commit.
A batch's weight left them out. So 60 buckets with no client looked like a small handoff, and carried over 5,000.

**Fix.** A bucket's load counts all three kinds that a handoff carries: its own TIME_WAITs, those that it answers for, and the connections that have just closed with none. Eight weigh as much as one connection, as a flood's handshakes do.
They take no room in the target's workers, so they do not change which target is chosen.

**Tests.** `TestABucketsLoadCountsEveryEndedConnectionThatItsHandoffCarries`, `TestEndedConnectionsMakeHandoffsSmaller` and `TestEndedConnectionsTakeNoRoomInATargetsWorkers`.
