# Cause 3: one order across a client's channels, and places found by a clock

Closes L6d, W72b and L6e, and a tester's lead about a cluster's old leader. The earlier history is in [L6](L6-places-in-the-log.md), [W72](W72-a-snapshot-after-its-updates.md) and [L33](L33-an-old-leader-gives-a-place.md).

## Order

**Problem.** The proxy learns of a subscription only from the answer, so a new channel begins in the past. To keep one order across channels it held a client's publications during each request,
closed the client when that overflowed (L6d), and cut old channels short. It still could not put a snapshot before its updates (W72b): the old channel's last message may be later than the new one's first.

**Decision.** Order is promised within a channel only. Nothing is held. Each `subscribe` takes effect after the answer's own messages, or just before the order that ends that channel.
In 500 random answers, each with a move, every channel was whole and every snapshot came first (`TestEachChannelIsWholeWhateverTheAnswer`).

**A wrong first version** left a `subscribe` where it was if the answer later ended its channel. Then `subscribe b`, `unsubscribe a`, a snapshot and `CLOSE` gave b's updates first (`TestASnapshotPrecedesItsUpdatesThoughTheAnswerEndsThem`).

**Cost.** A channel that the client already has keeps flowing during a request, so a fresh snapshot of it may follow a newer update. It needs a version.

## Places

**Problem.** A request waited 100 ms for the log's head. After that, its place was found later from the log's timestamps, and was out by a round trip and any step of that clock (L6e).

Without a clock, a message that lies between the last head that the proxy heard and the next may be from before the request or after it.

| option | result |
|---|---|
| begin at the last head heard | no gap, but a cut of 10 s gives a newcomer 10 s of messages from before it asked. That is a wrong answer |
| begin at the next head | a gap |
| every request waits until the log is back | the log's failure stops all traffic |
| send a stream's `GET` again once the log is back | not built: the backend sees two requests, and a ticket in the URL may be good for one |
| wait 4 s in each outage, then go ahead, and fail a channel that has a message in doubt | the audit's `proxy-outages` failed. A cut of 4.1 s, and the new link after it, closed 23 of 1,452 clients |
| **the same, but 15 s where the answer is likely to subscribe** | chosen |

"Likely" is an `OPEN`, a request for `text/event-stream`, or any message once the backend has subscribed in answer to one. A wrong forecast costs time or an honest failure, and never a wrong message.
A socket waits before its turn, and can move meanwhile.

**Cost.** As an outage of the log begins, requests wait up to 4 or 15 s, where they waited 100 ms. In a longer one, a subscriber to a channel that has had a message since is closed, where the clock would have placed it.
An `unsubscribe` ends at the head that the log gives after the answer, so a slow log ends it later, by at most `--backend-timeout`. The client gets all of that before the rest of the answer, just as if the answer had been slow to arrive.
To close such clients instead would close everybody who leaves a busy channel in a short cut.

## An old leader

**The lead.** After a cut in a NATS cluster, one subscription in fifteen runs began 2 s early. `head` and `find` believed a leader that said that it had heard from a majority within 3 s.

**Reproduced** on three NATS 2.15 servers whose routes ran through relays that could be held. The leader was cut off under load, the next one confirmed three messages, and six clients asked for the head every 5 ms.

| the cut heals | cuts | heads that lacked a confirmed message |
|---|---|---|
| all at once | 48 | 0 of 210,526 |
| one segment, and the rest 500 ms later, as after a retransmission | 32 | 1,404 of 162,096, in 6 clusters of 8 |
| the same, with the fix | 32 | 0 of 137,137 |

The first segment holds an acknowledgement from before the cut, and NATS counts that as having heard from the member. So a subscription began early, or an `unsubscribe` lost messages.
`find` could also take a message for lost, which ends every subscriber.

**Fix** (`fanout/backbone/leader.go`). On a new link, after a gap, or with another leader, an answer only begins a tenure. It is believed once that leader has heard from a majority since. A follower's answer, or one with no leader, never is.
`TestALeaderThatHasBeenReplacedIsNotBelieved` has two cases that fail without it.

**What lost.** A write through the stream's Raft group would be proof. But the only ones that add no message are purges and deletions, which need rights that a router should not have, and each would sync three disks.

**Cost.** The first head after an election or on a new link waits for a heartbeat: up to 2 s on an idle cluster, and 100 ms on a busy one. The embedded log pays nothing.

**Left.** It is still a lease. Old acknowledgements that trickle in over several seconds, with the newer term held back behind them, could renew it.

## A second reading

By a model that wrote none of the above. Twenty clients joined and left three busy channels through the real program, beside four streams and four plain requests a second. The log was cut, stopped and killed.
Each message was checked against what had been confirmed. There was no gap, repeat or wrong order, and nothing came before a snapshot or after the reply to an `unsubscribe`. 63ae1b46 gave two early messages.

| a cut of 20 s | 63ae1b46 | the change above | now |
|---|---|---|---|
| longest plain request | 0.1 s | 4.0 s | 0.5 s |
| streams refused, of 108 | 21 | 80 | 20 |
| WebSockets closed, of the 20 | 20 | 13 | 11 |

**Plain requests** go ahead after 0.5 s. A `GET` or `OPEN` whose start is then in doubt is made again once the log is back. A ticket that is good for one request fails then, but so would the client's own second try after a 503.
The 0.5 s keeps a mere hiccup from repeating anything.

**A WebSocket's messages still wait,** once in each outage. One cannot be sent twice, and only its answer says whether it subscribes. If it went ahead, a restart of the log would close everybody who joined a busy channel meanwhile.

**The late end was a wrong answer.** A backend could remove a client from a channel, publish 2 s later, and have that delivered, which 63ae1b46 did not do.

| option | result |
|---|---|
| close a client whose channel has a message in doubt | not built: each cut or restart would close those who were leaving just then |
| end at the last head heard | loses what was published before the answer |
| the log's timestamps again | a clock that steps back loses messages |
| **ask a router for the first head that it was given after the answer** | chosen, and since replaced (below). The question carries an age, so any delay errs late, and loses nothing |

A channel can still end late, by a router's poll of 0.5 s and the question's trip. If the router was cut off too, has restarted or is of 63ae1b46, it ends where it did before this fix.
No proxy can make that zero: an answer that is slow on its way from the backend gives the client the same messages in the same order.

| tests | verdict |
|---|---|
| those restated with a new sequence, in `place_test.go`, `slow_answer_test.go`, `switches_test.go` and `pause_linux_test.go` | as strict within each channel, and several demand messages that used to be cut |
| `snapshot_test.go` | stricter: six answers in place of two, and the snapshot always first |
| `TestARequestThatWaitsForARestartingBackendClosesNobody` | it now gets one more message, which is from after its request. Sound |
| `TestPlacesAreFoundThoughTheLogIsSlowToAnswer` | was **weaker**. It again demands that a message from 2 s after the answer is withheld |
| those that lost a sleep, and L6d's, W72b's and L6e's | stricter |
| those of the hold's length and of `HeadAt` | tested only what is gone. The old leader's case lives on |
| the audit's T3 | as strict within a topic, also across a second `SUB`. Its own test now has a proxied stream that repeats, and one out of order |

## L6f: a channel that ends late

A third reader, also a model, agrees that no proxy can make the delay zero. But the 0.5 s and the `--backend-timeout` are not forced: the proxy could close a client whose channel has a message in doubt.
So it is a known issue. That fix was not built, since each cut or restart of the log would then close whoever was leaving a busy channel.
`TestAProxyThatIsCutOffSendsNothingFromAfterAnUnsubscribe` gets a message from 100 ms after the answer, in 12 of 12 runs. No test has the longer delay.

| tests that the second reader changed | verdict |
|---|---|
| `TestPlacesAreFoundThoughTheLogIsSlowToAnswer` | as strict as in 63ae1b46 within each channel. It fails if the router's earlier head is ignored |
| `TestALogThatStaysAwayStopsNoTrafficAndGivesNoChannelAWrongStart` | as strict. Its 503 is now a POST's, and the GET has a test of its own. It fails if a start in doubt is accepted |
| `TestJudgesBehindTheProxy` | stricter: two more cases, and none changed |

### The fix

A proxy whose log is silent for 25 ms finds the answer's place by the messages' stamps (`fanout/backbone/clock.go`). It reads the log's clock every 10 s, and again once the log is back.
A reading is taken to be from when its question was sent, so the place errs late by one trip, as a prompt answer's does, and loses nothing.

What sank timestamps before was a step of that clock. If the two readings differ by more than a round trip and 10 ms, the messages between the two places are in doubt,
and a client is closed only if a channel that it is leaving has one. A restart steps no clock, so it closes nobody. The routers' memory of heads is deleted, so their release and their own cuts no longer matter.

| option | why not |
|---|---|
| routers ask more often, or note when each message arrives | not built. They know nothing while they are away too, as in a restart |
| hold the answer's frames until the doubt is over | they are held already. The backend, which has answered, can still publish what the client should not get |

**Costs.** One or two questions every 10 s from each proxy, and a binary search of the log for each end that was held up.
**Left.** A clock that is set and set back between two readings goes unseen.

Its test needed a trip to the log to take under 100 ms. It now times each round, and repeats one that fails, with a longer gap, only if a trip can have been that slow.
The proxy also noted the time before the head that it knew, so a pause between the two could let a later message in. That was found by reading, and has no test.
