# An answer follows the first head that the log gives after it

**The problem.** Four bugs of `relay-proxy` had one cause: [V54b](../bugs/V54b-a-small-undone-step.md), [G17b](../bugs/G17b-an-unsubscribe-in-a-long-answer.md), [G25](../bugs/G25-a-prompt-reply.md) and [G34](../bugs/G34-a-half-closed-subscriber.md).
The proxy tried to give an `unsubscribe` its exact place in the log, to within 25 ms, and rebuilt that from the messages' stamps when the log was slow. A reply and a half-close had no place at all.
No exact place exists: a publication just before an answer and one just after it can reach the proxy alike. Each fix added a watch on the log's clock, and left a smaller step that fooled it.

**The rule.** A reply, an `unsubscribe`, a close and a half-close each follow the first head that the log gives after they are read. So nothing that was confirmed earlier is missed, and something later may come first.
For an order that ends a channel, "later" is bounded: if the head comes over a second after the answer, and the channel has a message in between, the client gets 1011. Only the proxy's own running time is read.

- **Replies wait in a queue** (`reply.go`), of up to 128 KiB. The first try at G25 let a waiting reply stop the client's input. Each reply keeps its own place, since with one place for all, a client that stays behind and keeps talking would never get any.
  A move saves the queue as the start of the plan, at the latest of its places, so the saved state has no new field and 0.2.0 can take it.
- **A FIN is answered as a close frame is.** That deleted a case, and the state for it already travels.
- **A long answer holds publications back for its whole length,** and its second is counted from its start, since the proxy cannot know when the backend wrote a part that it has yet to read.
  A short one's is counted from its end, because it is read at full speed. To count from its head would close the clients of a backend that writes its replies slowly and then unsubscribes.

**What went.** `HeadAt` and its search, the routers' watch on the log's clock (four questions a second from each), `mend`, `leaving` and `yield`.

**Costs.**

- A reply to a client that has channels takes one more round trip to the log.
- A channel may end a second late.
- More clients get 1011 when the log stalls: one that leaves a channel which has a message in the stall, and one whose request for a snapshot went ahead after 4 s or 15 s without the log.
- A client that is sent a long answer, while over 4 MiB is published for it, is closed with 1008.

**What lost.**

- To have a reply wait for the log however long that takes. An outage of the log would then stop calls that do not need it. So after 4 s of silence a reply goes ahead, and can then overtake what the proxy has not heard of.
- To write what the client is owed into its connection's backlog, and the reply behind it. That needs no queue, but a backlog of 256 KiB stops the client's input.

**Tests.** `reply_linux_test.go` and `leave_linux_test.go` have those of G25, G34 and G17b. These pinned the old rule, and were restated:

| test | it demanded | it demands |
|---|---|---|
| `TestAProxyThatIsCutOffSendsNothingFromLongAfterAnUnsubscribe` | nothing from 100 ms after the answer | 1011, and nothing in doubt, after a cut of over a second; also for a close |
| `TestPlacesAreFoundThoughTheLogIsSlowToAnswer` | an exact end in a cut of 2 s | the same order, for a channel that is quiet in the cut |
| `TestNoOlderUpdateFollowsASnapshotThatWasAskedForInACut` | the update, and then the snapshot | 1011, and no snapshot |
| `TestALogThatStaysAwayStopsNoTrafficAndGivesNoChannelAWrongStart` | that one client could also ask for a snapshot of a busy channel | the rest; the test above has that case |
| `TestWhatIsPublishedWaitsForTheWholeOfALongAnswer` | that 1 MiB of updates ends the hold | that it does not, and that a later `subscribe` then closes nobody |
| `TestALongAnswerEndsAChannelWhereItsOrderArrives` | a late order's exact place | an early order's, however late the rest is. A late order ends a quiet channel, and gives 1011 for a busy one |

The tests of `HeadAt` and of the watch went with them.

**Under load.** The audit still forbids every close in an outage of the log, which is stricter than this rule. `proxy-log-crashes` passed with five seeds and `proxy-outages` twice, so no `unsubscribe` met the start of an outage there, but one can.
`proxy-patching` is timed, and was run on three cores of a busy host, six times each way in turn. The moved clients' 99th percentile was 66, 20, 44, 38, 202 and 69 ms before, and 61, 266, 46, 112, 43 and 62 ms after. Each build missed the 200 ms once; those two runs were not traced.
A seventh run of the new build shared its cores with a compiler and other tests, and had 5.5 s.
