# S16: a flood kept real connections from moving

**Found by:** S16: the review of 10ca791. S16b: a reviewer of the fix.

**How it showed.** In a flood of 40,000 SYNs a second, 364 of 497 connections were still on the gateway 30 s into its drain. An empty gateway took 48 s.

**Cause.** Each look at the gateway's state went through 100,000 stragglers twice, on the agent's loop, and each tick did so three times more.
The sweep ended only 10,000 a second, and each one that ended began a follow-up, for which real stragglers then waited.

**Fix.** Each bucket keeps exact counts (`core/handoff/tally.go`), changed in one place. Handshakes that have had their time go first in a sweep, which hurries
while there are more. A flooded bucket reports those that have ended once a second. A drain also counts a bucket's leaving as progress, though it adds stragglers.

Handshakes also count in a handoff's size, since 128 buckets of a flood would bring 9,000 routes to write in one freeze.

**Tests.** `TestAFloodMakesHandoffsSmaller`, `TestAFloodsStragglersAreCountedWithoutGoingThroughThem`, `TestAFloodsHandshakesAreEndedSoonAfterTheirTime`.
In the lab, no connection was left after 30 s, and the empty gateway took 12 s.

**Cost.** In a flooded bucket, the tuple of a straggler that has ended goes back to its owner later.

**Review.** On a busy machine the empty gateway took 19 s, and limits.md had been loosened to allow it. The promise of ten seconds is back, and the rest is a known issue, S16b:
a flood's handshakes all fall due when the drain is 10 s old, and are then ended one by one. Ending them sooner would break the promise of 10 s to a slow client.
`TestAFloodDelaysADrainByTenSecondsAtMost` is expected to fail.

The two promises leave no room between them. A SYN that is answered as the last bucket leaves has its 10 s from the moment at which the drain would otherwise have been empty.
Only then can the kernel be asked whether it finished, and the owner be told. So the delay is 10 s and whatever that takes: 2 s more for 74,000 handshakes, with the machine at load 50. That can be made less, but not nothing.

**A second attempt at S16b.** With 100,000 handshakes in 4,096 buckets, the time goes to two lookups and a destroy for each, and then to a follow-up for each bucket.

- *Give a flood's handshakes no routes, and await them as [latecomers](S15b-latecomers.md).* Nothing would be left to end. Not built: every real client in mid-handshake would then depend on that wait, which has gaps,
  and would be reset by a target of an earlier build. Keeping routes for the newest leaves some in every bucket, and so every follow-up.
- *Send less.* Each bucket's `Recall` and `List` had a call of its own, all in one tick. They overflowed the agent's queue, and the same buckets lost theirs each time, which their holder took for a cut.
  Answers that named every handshake came after the next question, and did not count. With S15b's lists added, drains took 29 s, or had not ended after 40.
  Now buckets take turns (`TestAFloodsBucketsAreRecalledInTurn`), those messages share calls, and a source lists only its latecomers. The same drain took 17 s and dropped no message, with the machine at load 250.

**A third attempt.** A drain in a flood has three parts: the moves, 10 s for the last SYN that was answered, and a tail. In the tail each bucket needs a follow-up. Only 8 began at each tick,
and a tick that ends 2,048 handshakes is long, so about 300 buckets a second were done. Those that move no connection now have 64 turns of their own, and in a flooded bucket a longer deadline
(`TestAFloodsFollowUpsDoNotTakeTheTurnsOfConnections`).

On two labs side by side, at load 550, the drain ended 12.2 s after its last bucket had left, and 10.4 s with the 64 turns. At load 340 it was 12.6 s and 11.9 s. With 100,000 handshakes the kernel's part remains, about 50 µs for each on such a machine.
The moves can be slow too. With too little CPU their votes come late, and while they are tried again the flood gives them more routes to write: one drain took 30 s over that. Nothing was done about it.

**Review of the third attempt.** Three gateways, 200 clients, and a drain 6 s into the flood:

| SYNs a second | load | the last bucket left | the drain ended |
|---|---|---|---|
| none | 50 | 0.1 s | 0.1 s |
| 300 | 230 | | 10.2 s |
| 40,000 | 55 | 0.8 s | 12.1 s |
| about 30,000 | 140, 250 | 3.6 s, 2.1 s | 13.5 s, 13.5 s |
| about 30,000, on e33ec54 | 160 | 5.1 s | 15.4 s |

So the time is the moves, 10 s for the last SYN, and a tail of 0 to 1.5 s. No small change brings that inside the promise, and none was made. Even 300 SYNs a second miss it, by the 0.1 s that it takes to look and to tell the owner.
Answering no SYN once the drain has begun would save only the moves' share, and would keep real clients waiting. What is left is to give a slow client less than its 10 s, which breaks another promise.
