# L2: a power loss of the log took confirmed publications

**Found by:** L2: the review of 10ca791, which reproduced a known issue. L2b: not recorded; the documents already admitted it.

**How it showed.** 20 of 20 publications that had got 200 were gone after the log's disk was stopped unflushed.

**Cause.** NATS confirms a message once it is written, and syncs every two minutes.

**Fix.** The embedded server syncs each message before it confirms or delivers it. At its start it syncs what a killed process left unsynced, which a
retry would confirm, and the directories. A call sends at most 256 at once, and a queue for the disk no longer counts as a dead link. A NATS of your
own needs `sync_interval: always`, which a client can neither set nor see.

**Tests.** `TestPublicationsOutliveTheLogsPowerLosses`, on a lab, with an ext4 that is shut down at random under load and moves. Without the sync,
numbers were given twice at the first loss. That was seen again, with a fresh seed, in a later check.

**Cost.** `BenchmarkPublish`, 1,000 bytes, on a busy machine, in messages a second:

| | one at a time | 128 at a time |
|---|---|---|
| a virtual disk, unsynced | 4,300 | 45,500 |
| the same, synced | 1,300 | 2,900 |
| memory, as in the lab, before these fixes | 5,700 | 36,200 |
| the same, after | 5,600 | 34,200 |

The rows for memory are medians of five alternating runs, which varied by more than they differ. The lab's bench was not run.
Syncing several at once was not built: by reading, NATS's atomic batches are delivered before they are synced.

**Review.** The lab's test skipped without loop devices, and then nothing checked the sync. It now runs on a directory there, with its crashes, moves and older
disk, and `TestTheLogSyncsEachMessage` checks the setting everywhere.

On a host whose `/run` is a real disk, which other programs were filling, three of the audit's labs stalled Tidewater's clients for 2 to 5 s at the same moment. We infer that this was the sync.
It is a real cost: give the log a disk of its own. The lab, which has always assumed memory, now makes sure of it for the backbone.

## A NATS of your own (L2b, once the exception X25)

Without `sync_interval: always` it confirms first, so 200 does not mean that the message is on disk. We read NATS 2.15 for a way round that:

- **To ask for a sync.** A stream's `persist_mode` can only weaken the server's setting, and no request or header of JetStream's asks for one.
  One has it as a side effect: to erase a message securely rewrites its block, and syncs the new file. We tried a filler after each message, erased at once. A message of 1 KB then wrote 4 MB, and took 7.6 ms.
  And `strace` showed no sync of the directory, so a power loss may still bring back the old file. Subscribers would also have had the message before that.
- **To see the setting, and refuse.** It is in the server's own configuration report, which needs the system account or the monitoring port. `INFO`, the account's report and the stream's do not have it.
- **To wait out the interval.** That is two minutes by default, and is as hidden.

**Fix.** Refuse what is not known to sync. No such fleet runs without a router, so a router that starts asks each server at its monitoring port, and checks that the report is that server's.
It exits if one does not sync. If one cannot be asked, it makes no new log, unless the operator gives `--nats-syncs`. A server that is down is passed over, or a cluster could not start without it.

**Tests.** `TestANATSThatDoesNotSyncIsRefused` now runs the whole program, where the check is. Also `TestEachServerIsAskedWhetherItSyncs`.

**Cost.** A new fleet with its own NATS must open that port, or add the flag. So must an old one, before its log can be made afresh.

**What is left** is a word that is wrong, an existing log whose servers cannot be asked, or a setting that changes later. On the clients' port, two servers that differ only in this setting give the same answers to the same requests: it is read only where files are opened and synced, and by the reports above.
They differ in time, but a disk with a battery syncs as fast as memory does. So no client can safely refuse one and serve the other, and `backbone.CreateStream`, which has only that port, cannot check. `TestAWrongWordThatANATSSyncsIsFoundOut` is expected to fail.
Even then the gap is not silent: `loss_test.go` cuts the tail off a stock NATS, and its subscribers are ended.

**Review of the power test.** It passed without loop devices, having dropped nothing. It now ends as skipped there. With them, it writes a file just before each loss, and fails unless a loss has taken that file.

**Review of the refusal.** A router exited whenever one server's monitoring port gave no answer. So a filter, or an upgrade of a fleet that had never opened that port, stopped each router as it restarted, and then all delivery.
That now stops only the making of a log (`TestARouterRestartsThoughItsNATSCannotBeAsked`). A server that says that it does not sync is still refused: that is no passing fault.
By reading, a router that starts while all of NATS is down exits as it always did, for its unit to start it again.

A later review gave it monitoring ports that hang, fail, speak for another server, or send 4 MiB. Each stopped a new log, and none a router of one that existed.

## Asking again

A router asked only as it started, and only the servers that were listed and up. `backbone.CreateStream` did not ask at all. We said above that it had only the clients' port, but it knows the host, as the proxy does.

**Fix.** The question moved into `backbone` (`monitor.go`). `CreateStream` asks, and so does each call of `Publish` before it sends anything: every server that was listed, or that the cluster has named.
Asking on each new link would not do, since a member can restart with another setting while no link is to it. Asking on a timer would leave that interval open.

**Tests.** `TestCreateStreamRefusesWhatIsNotKnownToSync`, `TestNothingIsConfirmedWhileAServerSaysThatItDoesNotSync`, `TestAMemberThatWasDownAndUnlistedIsAskedToo`, and the control, `TestAMonitoringPortThatHangsIsWaitedForOnce`.
Tests that use a stock NATS with no monitoring port now pass `AssumeSync`.

**Cost.** On a NATS of your own, each call has one more round trip, which concurrent calls share. A server that goes silent delays publishing once, by 2 s. One server that does not sync stops all publishing, though it may hold no replica.

**What is left** is a server that cannot be asked, or that its cluster does not name (`no_advertise`) and nobody has listed. See [the verdicts](../reviews/L-verdicts.md).

**Review of asking again.** The monitoring port set the pace. Calls in a row, in 3 s, on a busy machine:

| the port | before | after |
|---|---|---|
| is NATS's own | 6,631 | 32,357 |
| is closed | 12,919 | 32,674 |
| answers in 100 ms | 30 | 33,949 |
| fails in 400 ms | 8 | 31,693 |
| answers in 1.5 s | 2 | 28,105 |

The machine was quieter for the second column. Now only the first answer of a server, or of a new run of the one that the link is to, is waited for to its end. An answer stands for 100 ms.
A call waits 20 ms for the next, and not at all if the last was slow. So a member that loses power no longer holds up each publisher for 2 s either.
The price: another member that restarts without syncing is used until its next answer. A call that was under way always had that gap.
`TestASlowMonitoringPortDoesNotSetThePaceAndIsStillHeard` and `TestAPublisherAsksAServerAtMostTenTimesASecond` failed before.

A stand-in at port 8222 that said "does not sync" stopped publishing. Any user of a NATS host can be that, if NATS has left the port free. Nothing that NATS says there can be authenticated, and to
disbelieve it is to lose messages. So it is listed with the other impostors (S6b). The tests that now pass `AssumeSync`, or use port 8222, were read: their assertions are as they were.

**A stranger at port 8222.** That was a new bug, and it was not true that nothing there can be authenticated. A stranger who said "syncs" could also have a log made on a server that did not.
Now the asker calls that server's port for clients under a random name, and the monitoring port must list that name at `/connz` (`verifyMonitor`). Otherwise it counts as one that cannot be asked.
A publisher does so only for a "no", and a router or `CreateStream` for any answer. `TestAStrangerAtAFreeMonitoringPortIsNotBelieved` fails without it.
`TestAServerThatWantsAPasswordIsBelieved` is the control. The stand-in of the two tests of pace now serves the real server's `/connz`; their assertions are as they were.
Run by hand, with TLS and a token: a third member that did not sync, listed or only named by its cluster, was refused in each of 108,000 calls.

It costs a short connection for each "no": up to ten a second from a publisher while it is refused, and one in 2 s for a stranger's. A server that has no room for that connection cannot be asked.

What is left (S6b) is a NATS that shows its pages elsewhere, to a user who can also take its 8222. That user can copy each true answer and change one word, so no question tells the two apart.
`TestAStrangerWhoCanReadTheMonitoringPagesCannotStopPublishing` is expected to fail. To stop asking would cure it, and lose confirmed messages, which is worse.

**Review of that check.** Its two pages shared the 2 s that one used to have. So the "no" of a port that takes a second for each never counted, and messages were confirmed that a power loss would take.
The test of a slow port missed this, since its stand-in served `/connz` at once. That is now as slow as `/varz`, and `TestASlowMonitoringPortDoesNotSetThePaceAndIsStillHeard` then failed.
Each page has its own 2 s now. The cost is that a first "no", or a stranger's first answer, may hold a publisher for 4 s.

By reading, a "no" also goes unheard if the call fails: the server is full, or has a certificate for none of the names that the publisher was given. That is L2b's server that cannot be asked.
A second reader saw that test fail with the shared limit put back, and found no more by reading.

**Closed later,** with [its cause](cause-4-a-log-taken-on-trust.md).
