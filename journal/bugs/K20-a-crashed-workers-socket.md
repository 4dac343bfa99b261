# K20: a crashed worker's socket fails a drain

**Found by:** chaos (seed 6003); the review of 10ca791 listed it from the record.

**Fixed** while its client takes the bytes. Open for a client that takes none.

**Cause.** The socket has no descriptor, so it cannot be dumped, and ending it would lose what the worker wrote. A drain saw no progress, however much the client was taking.

**Fix.** Each 16 KiB that such a socket delivers is a drain's progress (`noteDelivery`). Nobody can write to it any more, so that ends. In a lab, a client took a killed worker's last 457 KB in 61 s,
and the drain exited 0 just after it.

**Tests.** `TestADrainWaitsForACrashedWorkersClientWhileThatTakesItsBytes`, `TestACrashedWorkersClientMakesProgressOnlyByTakingBytes`, `TestOnlyASocketWithNoDescriptorHasUndeliveredBytes`.

**Cost.** A drain that such a client fails may take up to five minutes to say so, not 35 s. One more question to the kernel for each open socket that has no worker.

**Left:** a client that takes nothing (`TestACrashedWorkersSocketDoesNotFailADrain`, expected to fail). The bytes are only in that socket, and Linux gives no descriptor for one that has been closed, so nothing can read them out.
A drain can then exit 0 and lose them, or wait, or stop. It promises not to lose them, and to stop after 35 s without progress. So once the last descriptor has gone, no fix is possible.

The agent could keep a second descriptor of every socket beforehand. But a connection ends only with its last descriptor. A crashed worker's clients would then get no FIN or reset while the agent was paused,
nor would those of any worker that only calls `close`, and [a paused agent must cost clients nothing](../../docs/reference/promises.md). That was not built.

**Review.** The first fix let clients choose how long a drain took. At 16 KiB every 30 s, one socket of 4 MiB lasts two hours, and several can take turns. Meanwhile the drain reported no other blocker as a failure either.
Deliveries are now progress for 210 s from the first that a drain sees (`TestACrashedWorkersClientHoldsUpADrainForFiveMinutesAtMost`, which fails without that). An honest client that needs longer fails the drain, and loses nothing.

**Review of that bound.** Several could still take turns, since each that *ends* is progress too. Against a stand-in for the gateway, twenty that ended 30 s apart held a drain for ten minutes.
It now stops once such sockets have been all that is left for 280 s, which is what one alone could take (`TestACrashedWorkersClientsCannotTakeTurnsToHoldUpADrain`, which fails without that).
Time in which it waits for any other straggler, or has a bucket, does not count.

**Review of those 280 s.** They also cut short a drain with `--within 1h` whose sockets were ending steadily, and which used to succeed. A deadline already bounds what clients can take, so such a drain is now exempt
(`TestADrainWithADeadlineWaitsWhileSocketsWithNoWorkerKeepEnding`, which fails without that). Both tests were run against a stand-in for the gateway, and neither on a lab.
