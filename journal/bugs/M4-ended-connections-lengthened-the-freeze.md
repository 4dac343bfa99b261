# M4: ended connections lengthened the freeze

**Found by:** a tester of the limits.

**How it showed.** Two gateways answered 6,000 short requests a second for a minute. A drain of 250 connections then stalled them for 285 to 423 ms at p99, with 9 to 16 aborts. With no requests it was 4 ms.

**Cause.** A handoff tells its target of every connection that has ended in its buckets in the last two minutes, so that a repeated FIN gets its answer. The target writes those to its gate during the freeze, and the source destroys their TIME_WAITs at the commit.
A batch's weight left them out. So 60 buckets with no client looked like a small handoff, and carried over 5,000.

**Fix.** It took three steps.

1. A bucket's load counts all three kinds that a handoff carries: its own TIME_WAITs, those that it answers for, and the connections that have just closed with none. Eight weigh as much as one connection, as a flood's handshakes do.
   They take no room in the target's workers, so they do not change which target is chosen. Follow-ups and [giving back](M5-giving-back-ran-out-of-time.md) weigh them too.
2. The source no longer destroys TIME_WAITs at a commit while another handoff is undecided. At about 17 µs each, they kept that one's clients frozen. They go 64 at a tick, or 512 once nobody can be frozen, and their buckets stay busy until then.
3. Ended connections no longer count towards the 4,096 flows past which a bucket forgets handshakes. A bucket that has forgotten one has the kernel list every socket during its freeze.

| p99 stall of the drain | 4,096 buckets | 64 buckets |
|---|---|---|
| before | 331 ms | not run |
| with step 1 | 38, 40 and 40 ms | 340 and 764 ms |
| with steps 1 and 2 | not run | 652 ms |
| with all three | 9 and 14 ms | 86 ms |

Each figure is one run on three cores of a busy machine, after 200,000 to 360,000 requests. With no drain, p99 was 4 to 18 ms.

**Wrong guess.** We took the stalls with 64 buckets for the source's destroying, and step 2 did nothing for them. A log of the loop's slow steps showed no such stall with 3,750 connections to a bucket, and the runs that had stalled had over 4,096.

**Other options.** A goroutine could destroy the TIME_WAITs, which would also shorten the drain. It needs a new action, a second netlink socket and a model of both in the simulation, so we did not build it.
The target could write to its gate after the commit, but a repeated FIN would draw a reset meanwhile, or for good if its agent died.

**What is left.** A bucket cannot be split, and the target takes about 6 µs of the freeze for each of its ended connections. That is the 86 ms above, at 5,000 to a bucket. The default of 65,536 buckets gives about 11 at the same rate.
A bucket that awaits a flood's latecomers still has its TIME_WAITs destroyed at once, because the latecomers cannot finish until the handoff is over.
So has any bucket while 262,144 are waiting, or a drain would end with a long wait in which nothing moves, and could give up. The stall is then that of step 1.

**Tests.** `TestABucketsLoadCountsEveryEndedConnectionThatItsHandoffCarries`, `TestEndedConnectionsMakeHandoffsSmaller`, `TestAFollowUpWeighsTheStragglersThatHaveEnded`, and those of `source_timewaits_test.go`.
