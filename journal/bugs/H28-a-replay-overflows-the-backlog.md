# H28: on Linux 6.1, a replay could drop held packets

**Found by:** a run of the tests in a guest; whose is not recorded.

**How it showed.** `TestNoPacketIsLostOrDoubledWhilePhasesChange` timed out in a busy 6.1 guest, and then in 1 run of 32. That run lost 211 of 10,000 packets.
The gate counted no drop, but `softnet_stat` did. A client would have had to retransmit.

**Cause.** Before Linux 6.5, frames stay in the processor's backlog while `ksoftirqd` is waiting to run, and the backlog holds 1,000. A replay yielded every 256 frames,
but the scheduler need not choose `ksoftirqd` then. Frames that reached the TAP just after their hold had ended were replayed with no yield at all.

**What failed.** We first blamed the test's own sender. Holding that back to what the front had seen still lost packets in 5 rounds of 192, against 9 of 192.
Waiting for one pass over the backlog, or 200 ms, lost some in 2 of 384. A frame joins the backlog again at each virtual link, so one pass need not shorten it.

**Fix.** On those kernels a replay looks at its processor's backlog every 128 frames, and waits until it is short, or has been gone through twelve times, for a second at most each time.
None of 384 rounds then lost a packet.

**Test.** The same, unchanged. `TestAProcessorsBacklogIsRead` covers the reading.

**Cost.** Before Linux 6.6, one read of a file in `/proc` for every 128 frames, and that wait, which can delay other handoffs' replays too. Newer kernels pay nothing.

**Review.** Where other traffic kept the backlog long, a large replay waited again every 128 frames, and the agent's loop with it. Waits that leave the backlog long now share
one second in every ten (`TestAReplayDoesNotWaitAgainAndAgainForABacklogThatStaysLong`, with a backlog that is made up). Past that, frames may be dropped, as that traffic's are.

**Second review, by running.** In a 6.1 guest, on a host with a load of 150 to 200, its test and the one for order passed 12 times each.
