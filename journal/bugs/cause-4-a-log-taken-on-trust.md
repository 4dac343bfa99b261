# Cause 4: Relay used message logs on trust

It closes L2b, S6, S6b and W73, and three bugs that were never listed: two logs in one directory (N3), a NATS that is too old (N15), and 503 for an item that can never be stored (N16).

**How we knew.** Each had a test that was expected to fail, or a script on the real programs. [S6](S6-log-open-to-all.md), [L2](L2-log-power-loss.md) and [W73](W73-a-forgotten-id.md) have the earlier fixes.
Each of those kept a way round itself, so that nothing that ran would stop: an open log, the operator's word, a lock that only warned. Those ways were the bugs.

## The secret

The embedded log always has one. `AdmitAnybody`, `Behind`, the alias on `lo`, `RELAY_PROXY_OPEN_LOG`, the files that marked old logs, and the checks of a log's callers by their user are gone.

| how a client learns a secret that the log has made | |
|---|---|
| the operator copies it, always | A second proxy on a laptop, and every test, would need a step |
| the log tells callers whom the kernel calls its own | That is the old check of callers again, and sends the secret |
| **the greeting names the file, on loopback** | Chosen. The file's mode says who may call. The client first asks the kernel who runs the log, or an impostor would name a file of its own. It reads only a file named `log-secret` |

Other hosts take it from `$RELAY_LOG_SECRET`. The lab makes that secret itself, and does not read the log's, so that a backbone with a wiped disk keeps it.

A log is now known to be the embedded one by its proof. It used to be by a key in the stream's metadata, with which any NATS was spared the question whether it syncs.

**Found on the way.** The check of a listener's user passed a socket that had been closed: the kernel calls that root's. A stranger could write a page and close. The socket must now have an inode.
An old test, moved from callers to listeners, showed it.

## Proof that a NATS syncs

| option | |
|---|---|
| drop a NATS of your own | It is the only replicated log |
| ask before each call, or ten times a second | A member can restart without syncing, store the message and lose power between two answers |
| ask through the system account | Authenticated, but every publisher would hold the cluster's most powerful credentials. Not built |
| **after NATS confirms, a majority must each say in one page that it syncs and has the message** | Chosen. `/jsz` has both, so no timing is involved |

Nothing can authenticate a plain page from another host, so that must be an `https_port`. On this host the kernel says who serves it. The call under a random name is gone.

Calls in a row from one publisher, a second, through `relay-proxy`, on three members that sync, all on three cores of a busy machine. The runs alternate.

| NATS | 63ae1b46 | now |
|---|---|---|
| 2.15.3 | 271, 288, 355 | 216, 207, 220 |
| 2.11.0 | 289, 340, 270 | 241, 204, 212 |

Concurrent calls share the questions; that was not measured. With a member paused, one call waited 0.1 s.

**Wrong guesses,** all shown by real programs after the tests had passed.

- A server was taken for the one at port 8222 if that had the link's ID. On one host, the first member then answered for all three.
- A call returned as soon as it had a majority. That is safe, but a member that came back without syncing went unreported for two calls. A call now waits 100 ms for the others, unless they were slow last time.
- A dead member's rest between questions was then waited out by the next call. A test of 1,600 calls took over 27 s under the race detector, and 11 s once only a caller that is stuck rests.

**What is left.** A member that wrote a message without syncing, was killed, and came back with syncing, says that it has the message while the kernel may not have written it yet. It takes a retry of that message,
and a power loss within the kernel's 30 s, on enough members. By reading; subscribers are then ended, as for any loss.

## IDs

NATS rebuilds its IDs from the messages that it has. So nothing under five minutes old is discarded.

| option | |
|---|---|
| have NATS refuse when it is full (`DiscardNew`) | It judges each message by its size, so it can refuse one of a pipeline and take the next. By reading |
| stop publishing after a restart | For up to five minutes, in just the fleets that are busy |
| IDs in a stream of their own | They must be written before their messages go, so it needs all of the below, and every publisher must follow that stream. Not built |
| **routers discard, and publishers wait near a ceiling** | Chosen. A link looks at the size after each 32 KiB that it sends |

The cost is disk, and a limit on the rate over five minutes: 12 MB a second on the embedded log, and 6 on your own, by default. Before, it had no such limit, and forgot IDs above 3.6.

**Wrong guesses.** The embedded stream first had its ceiling as `max_bytes`. 63ae1b46 then could not open it, since it allows a stream 2 GiB. And a ceiling above the disk's size would let a burst fill the disk,
after which NATS refuses to discard (by reading), so the log would never resume. The ceiling is now in the metadata, and fits the room that the log finds at its start.

**What is left.** Publishers of 63ae1b46 do not wait. On your own NATS, the last eighth of the ceiling covers some 4,000 links that each send 64 KiB unseen, or 240 that each send the largest message at once. Beyond that NATS discards by size.

## The lock

A log that cannot lock does not start. It also locks the directory of its messages, since an operator may remove a lock file as stale. A log that has started once still starts on a full disk.

## Smaller things

- `fanout` imports the library's lobby. A module that uses `fanout` from a checkout needs a `replace` line for both.
- The question to `sock_diag` goes through the netlink library that the server uses. Its `SocketGet` was no use: it dumps all sockets, and matches only ports. The server's other netlink library is the one that its nftables library is built on.

## A second reading

By a model that wrote none of the above. It ran `relay-proxy` against NATS 2.15.3 and 2.11.0, as three members in a lab's namespaces, with TLS, host names, passwords, and accounts with credentials.

| found | seen | now |
|---|---|---|
| A burst from **one** proxy passed the ceiling, since each call looked before any was stored | 40 calls of 400 KB at a retention of 4 MB: all got 200, and the log kept the last 19 | A link has at most 32 KiB, or one message, on its way. It keeps all, and 22 calls get 503 |
| A link kept the majority that it first saw | From 1 replica to 3, one proof confirmed a message. From 3 to 1, every call got 503 | The pages say how many replicas there are |
| A second router with no `--replicas` cut the log to one replica | Two of three members dropped their copies | With no number, a stream keeps its own |
| A log started in another's `jetstream` directory took its messages, as NATS took that for an old layout | The first, which was running, restarted with 0 of 3 | Refused |
| The password in `--nats` was logged at every connection, and one with a `/` was in the error too | | Nothing before the last `@` is shown |
| A cluster behind `wss://` was refused. So, in a test, was a member at forwarded ports | | A page counts if it has that WebSocket port, or is at the clients' port plus 4000 |
| A router that started with its cluster waited 30 s for a question that had been dropped | It exited with "context deadline exceeded" | It asks again every 2 s |
| Advertised addresses that the certificates lack were asked at every call | With 17 addresses to a host, 100 calls took 10.2 s, and NATS logged 25,984 failed handshakes. A refusal had a line or two for each address | They rest for a minute while others give the proof: 0.9 s, and 256. A refusal gives three reasons |

**A fix that failed.** `DiscardNew` seemed to close the ceiling for any number of links, since a NATS of your own gets no pipeline. It passed its test, and a burst on both versions.
But five minutes later, after the routers had discarded and all members were killed, two replicas of 2.11.0 had 76 messages and the third 74. 2.15.3 was right. That was one run. Two runs of 2.11.0 in which NATS refused nothing were right.
No `max_bytes` at all would close it too, but accounts may demand one, and it is what shows at the start that there is room. Not built.

**What held.** 1,200 items with IDs were each stored once while the members were killed in turn. So did the documented permissions, another account with a stream of the same name, credentials with CRLF or in UTF-16,
and a proxy of 63ae1b46 on the new stream. The embedded log refused another login user, a service, root and another host without its secret, and a second log by a link or as root. All its files are private.

**The remainders.**

| | verdict |
|---|---|
| A member that wrote unsynced and came back syncing | A loss in principle; not reproduced. No page says what a server did before its start. To wait 30 s after every restart would close it, at a cost to every fleet, for a case that needs the setting turned off and on again within those 30 s. The limits now tell the operator to run `sync` |
| Publishers that pass the ceiling together | It was far nearer than stated, as above. What is left is in the limits, with its numbers |
| Other systems than Linux | Nothing moves there, and the limits say so. Not run |

**The tests that were changed.**

| group | verdict |
|---|---|
| Marks of known bugs removed | As strict. The impostor of `TestAProxyWithNoSecretRefusesAnImpostor` is now another user, as was decided |
| Open logs, the operator's word, the lock that only warned | Reversed by the decision, and their opposites are tested |
| `TestEachServerIsAskedWhetherItSyncs` | **Weaker:** it lost the member that is up and silent, and no test needed a majority. `TestAPublisherNeedsAMajorityOfTheReplicasThatThereAreNow` has both |
| A stranger at the monitoring port | **Weaker:** none said "does not sync" any more. Now `TestAStrangerAtAFreeMonitoringPortCannotStopPublishing` |
| Users on loopback | **Weaker:** IPv6 was lost, though the question to the kernel is new. Now `TestAStrangerIsKnownOverIPv6` |
| The pace of a slow monitoring port | Slower by the decision, and stricter about what is confirmed |
| Strangers who fill the log's port | As strict: `TestSilentCallersAtTheLogKeepNobodyOut` runs the real program |
| Impostors, `backbonetest.Age`, set-up alone, the 7 s of `create` | As strict. What they assert is unchanged, or tighter |

## N17 and N18 stayed open

A third reader, also a model, moved the first two remainders from the limits to the known issues, since neither is shown to have no fix.

**N17, a forgotten ID.** The publishers need not send at once, as the limits had said. A link that last saw room sends 32 KiB without a look, however much later.
In `TestManyPublishersCannotMakeAFullLogForgetAnID`, 16 such links make a log of 2 MiB discard messages that are seconds old. The test stops there, and does not retry the ID.
A look before every publication would cost a round trip, and leave the race. Only a stream with no `max_bytes` closes it, at the costs given above.

**N18, a word for what was not synced.** `TestAServerDoesNotVouchForWhatItWroteBeforeItSynced` has a retry confirmed by a copy from a run that did not sync. It cuts no power.

| option | why it was not built |
|---|---|
| believe no server until it has been up for 30 s, unless its stream is empty | every restart of a single server would stop publishing for that long |
| wait only for a message that is older than the server's start | cheaper, but each call that a restart catches would wait. And 30 s is only when Linux begins to write by default, so it would still be a guess |

A sure fix must have the server write that message again, and NATS answers a repeated ID without writing.

**Later:** [N17](N17-no-max-bytes.md) was closed, and [N18](N18-a-copy-from-an-earlier-run.md) but for a remainder.
