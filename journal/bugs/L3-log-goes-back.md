# L3: a log that came back empty or older gave a silent gap

**Found by:** the review of 10ca791, which reproduced a known issue.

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

**Review of the starts.** A log was restarted 76 times under two proxies, by SIGTERM and by SIGKILL, 40 of them while it was starting, and then taken back to 0.1.0 and forward again. Nobody was ended.
One false alarm was found: a list that could not be read was replaced by a new one. It is now left alone (`TestAListThatCannotBeReadRaisesNoAlarm`).

## The host as a witness

A snapshot of a running log is bit for bit its disk after a crash. If the subscriber's proxy was cut off and the publisher has gone, no process knows better. But the host may.

**Third fix.** The host's memory does not go back with the disk, so the log keeps the mark of its latest message there (`memory.go`), and checks it at each start.

**Tests.** `TestALossSinceTheLogWasLastHeardIsNoticed`, which was expected to fail, and `TestASnapshotIsNoticedWithNoWitnessButTheHost`. The control is `TestNoCrashRebootOrPowerLossEndsAnybody`.
The older tests now wipe the memory at each restart, so that they still need their own witnesses.

**Cost.** Each message is copied once more, and costs a write of 32 bytes to memory. The first start after a boot has two more syncs.

**Tried, and undone.** That fix also ended every subscriber if the log had not been stopped, and the memory was gone. So it noticed a running log's snapshot even after a reboot.
But it did the same at each power loss of the log's host, and each crash in a container, when nothing had been lost. That broke P87 and the guides' promise that nobody is closed,
on a common fault, to cover three rare ones at once: a snapshot, a proxy that is cut off, and no other witness.

**What would not do.**

- More in the subscriber's cursor. It has the identity, and the number and time of a message. Whatever else it held would be from before the cut, and the snapshot has all of that.
- A heartbeat on the disk. It would spare a power loss, and miss a snapshot that was taken as the cut began.
- The publisher's receipt on its own disk. That is a sync on a second host for each message, and a publisher need never come back.

**What is left.** Take two histories, in each of which a subscriber's proxy hears nothing from the log after time T.

1. The log loses power at T, or is stopped. Its host reboots, and it starts.
2. Its disk is copied at T. It confirms a message to a publisher that then exits. The copy is put back, the host reboots, and it starts.

The disk, the host's memory and every process that is left are the same in both. So any rule does the same in both: it ends the subscriber in the first, or leaves a gap in the second.
`TestASnapshotOfARunningLogIsNoticedAfterAReboot` and `TestALossInARunThatNobodyRemembersIsNoticedAfterAReboot` are expected to fail.
The same argument holds for a snapshot that includes the host's memory, against a machine that was only paused; for a NATS of your own, against its restart;
and for a log that is killed between confirming a message and noting it, and then goes back by just that message. Only another host tells them apart, which is what `--replicas 3` gives.

**Review.** The control had no power loss, and failed when it was given one: see above. The lab's power test kept the note through each loss, and now drops it. A note that is another user's, a link or a pipe is not believed (`TestAStrangersNoteIsNotBelieved`).
By reading, a user who fills `/dev/shm` can leave the log without a note, which now ends nobody; the units' directory is the log's alone. Tests and labs left their notes in `/dev/shm`, and no longer do.

**Review of the note, by running.** A real log was killed 25 times under load, five of them with its note removed. It kept its identity each time.

**A head on a second host** was proposed again in a later review, and was not built. The log knows of no host but its own, and a proxy that could hold the head is the very witness that V54 cuts off.
So it needs a new setting that names a host, a synced write there before each confirmation, and a start that waits for that host. A NATS with `--replicas 3` is already that.
