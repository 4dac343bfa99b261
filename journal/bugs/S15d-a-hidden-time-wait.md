# S15d: a flood hid a TIME_WAIT

**Found by:** the simulation.

**How it showed.** `TestFloods` failed at seeds 82066973 and 82075760, which were 2 of 150,000 fresh ones. In both, a forgotten handshake's connection began and ended with no report:
one worker had no link, and the other's reports were 200 ms late. The bucket left without its TIME_WAIT. The last ACK was lost, and the client's repeated FIN drew a reset.

**Cause.** The list of sockets left out TIME_WAITs.

By reading, a handoff that only polls the workers had a like gap, for an orphan with bytes still to send too. A poll says nothing of a connection that was closed while its worker had no link,
or whose reports both came while the last handoff held its bucket.

**Fix** (`core/handoff/forgotten.go`). Every list has the TIME_WAITs, and one that the ledger lacks moves with its bucket. After a worker has joined or left, or a report has aborted a handoff,
the next handoff lists the sockets and does not poll.

**Tests.** Both seeds pass. `TestATimeWaitThatAFloodHidMovesWithItsBucket` has five ways to hide one, and `TestLifeOfAConnection` asks a real kernel.
The first replaces `TestATimeWaitThatAFloodHidIsListedToItsBucketsOwner`, whose list of sockets was empty though its kernel had the TIME_WAIT. That asked the source to name it later, at the end of its wait for latecomers.
In both seeds that wait had been cut short, by a restart and by the loss of the store, so that would have cured neither.

**Cost.** Only for a bucket that has forgotten a handshake in the last five minutes. A list, and so a freeze, takes about 1.6 µs longer for each TIME_WAIT on the host: 35 ms became 48 with 7,757, on a busy machine.
A server that closes 1,000 connections a second has 60,000, and would pay 0.1 s. Lists are still spaced by what the last one took.

**What failed.** Listing TIME_WAITs only for a minute after a worker had lost its link cured the first seed, and not the second.

**Review.** Undone, its test fails. The fix had defeated the spacing of lists. A committed handoff's sockets stay in the kernel for a moment after the ledger has dropped them, and a list that saw one called for another list.
So with handoffs side by side, every freeze in a flood could have had one. Now only a handoff that can still be aborted does that: `TestWhatACommitLeavesInTheKernelCallsForNoMoreLists`.
That was found by reading and shown in the core. The cost for each TIME_WAIT was not measured again. The replaced test asked for less than its successor does.
