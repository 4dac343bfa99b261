# L3: a log that came back empty or older gave a silent gap

**How it showed.** 5 of 15 confirmed messages arrived, and the connection stayed open.

**Cause.** The log used its numbers again, and a position was only a number. The proxy polled for two signs that a regrown or older log does not give.

**Fix.** A position has a mark: the log's identity, and the number and time of a message that it held. A feed checks its own on each link, twice a
second, and around each gap; if that fails, its router is replaced. A hub checks its own when it meets another router, and a subscriber's if it comes
from one. A publisher checks its last receipt. Whoever finds a message gone changes the identity, which reaches those who never saw it. Changing it at
each unclean start was rejected: that ends everybody for a crash that lost nothing, and cannot be done to another's NATS.

The last section has what is still open. And a subscriber that returns before the only witness does is ended
when that returns, not at the gap.

**Tests.** `fanout/backbone/loss_test.go` crosses three losses with the embedded log and a stock NATS: `TestALossEndsSubscribersAndNewOnesAreServed`,
`TestAPositionInALostLogIsRefused`, `TestALossEndsASubscriberThatNeverSawTheLostMessages`, and the control, `TestARestartThatLosesNothingEndsNobody`.
Also `TestClientsAreToldThatTheBackboneHasLostItsData` and `TestAProxyNoticesThatTheStreamHasGone`.

**Cost.** 32 bytes for each topic in a connection's state, and 36 in each batch. Four more requests a second from each router. A subscriber from
another router waits for four round trips before its messages resume; within one router, for none. A loss ends all subscribers, whatever their topics.

**Review.** A restored *directory* can tell by itself. The embedded log now keeps a seal, a file that holds its own time of birth, and takes a new identity if that is
untrue (`TestARestoredCopyEndsSubscribersOnceWithNoWitness`). So moving the log by copying ends its subscribers once, and each start and stop has two more syncs.
A snapshot is bit for bit the disk after a power loss at that moment: only ending everybody at every start would catch it.

A cluster's leader was cut off with nftables. After the next had confirmed two messages, it still said that they were lost, and gave the old head: a needless
end, or an early place for an unsubscribe. An answer now counts only if its author has heard from a majority within 3 s (`TestALeaderThatHasBeenReplacedIsNotBelieved`).

## A snapshot, with no witness

**Second fix.** Somebody who has seen no lost message may still have seen a lost *start*. The embedded log keeps a list of its last 32, syncs it before NATS listens, and gives it
to every caller as the server's name. A client that is shown a list without the start that it last saw changes the log's identity. `TestALossThatNobodyRemembersIsNoticed` now passes.
The stream's metadata would not do for the list: writing it could undo a change of identity that a witness had just made. It costs two syncs at each start, and
a snapshot from before a restart now ends the subscribers even if nothing was published since.

**What is left, and why it cannot be fixed on one disk.** Take two histories, in each of which a subscriber's proxy hears nothing from the log after time T.

1. The log loses power at T, and starts again later.
2. Its disk is copied at T. It confirms a message to a publisher, which exits. The copy is put back, and the log starts again.

The disk and every process that is left are the same in both, so they do the same, whatever marks, heartbeats or leases they keep. In the first we promise that nobody is closed
(`TestPublicationsOutliveTheLogsPowerLosses`), and in the second the subscriber must be. Ending everybody at each *unclean* start would give up the first promise and still miss a log that is stopped, copied,
started and put back while the proxy is cut off. Only a second disk tells them apart, which is what a NATS cluster with `--replicas 3` is.
`TestALossSinceTheLogWasLastHeardIsNoticed` is expected to fail.

**Review of the starts.** A log was restarted 76 times under two proxies, by SIGTERM and by SIGKILL, 40 of them while it was starting, and then taken back to 0.1.0 and forward again. Nobody was ended.
One false alarm was found: a list that could not be read was replaced by a new one. It is now left alone (`TestAListThatCannotBeReadRaisesNoAlarm`).
