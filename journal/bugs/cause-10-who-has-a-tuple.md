# Cause 10: clocks and notes decided who has a tuple

**Closes** W31g, K19d and X12b. S15b and most of K19 were [closed later](../decisions/handshakes-move.md). The arguments that K19 and K15 cannot be fixed are at the end. A second reader agreed only on K15.

After a failover an owner and a holder may both have a socket for one tuple. The owner decided from two ages, from notes that could be lost, and before every holder had spoken. Each bug was a case in which that evidence was wrong.

## W31g: a SYN was answered between the decision and the fence

The owner [took the tuple back](W31e-a-syn-as-a-tuple-is-yielded.md) when it read that SYN's note. A flood or a crash could lose the note.

Now the gate lets no SYN-ACK out for a list's tuples while the owner reads its notes, asks its kernel and decides. So nothing has to be taken back, and `contestAgain` and the second phase of a yield are gone.
The earlier objection to a seal was that every path would have to remove one. This one is not a route, but one set, which each list replaces and a new agent empties.

Reading for the kind showed a second way: a cookie that a flood had pushed out *before* the list came. In a flood a listed tuple now waits until such cookies are 10 s old, and none of its later ones is forgotten, so the wait ends though the flood goes on.

| option | why not |
|---|---|
| Take back whatever was yielded, if notes were lost | It leaves the crash, and adds a guard |
| Seal the whole bucket | One word, and no table. But an agent that died just then would shut out all of that bucket's new clients |

**Cost.** Two batched writes for each list. After a flood or lost notes, a returning gateway gets its buckets back up to 10 s later. Its clients are served by copies meanwhile.

## K19d: a SYN-ACK was repeated to another holder's client

The [first attempt](K19d-a-repeat-after-two-failovers.md) held the repeat back, and the drain then gave up clients that needed it. It was thought that telling the holder would take a new message. It does not: an owner that has not taken a list keeps asking for it.

- The owner forwards no half-open tuple until every other holder has answered. Its gate passes no repeat back to one of several holders.
- Each List gives a half-open socket its 10 s afresh. So a drain waits, or fails, and resets nobody.
- A bucket with a handshake from before its loss does not move while it is quiet, since its next owner would forward that tuple.

Waiting for the others' lists to be *complete* would have deadlocked two holders with a half-open socket each. So an answer is enough.

**Cost.** After two overlapping faults, one gateway's drain can wait for the other to return or be declared dead. The simulation has no model of a repeat that goes round, so it shows only that nothing else broke. The lab's run with three gateways was not repeated.

## X12b: the newer socket won, and a pause can be hidden from a clock

Now the client decides. Both sockets are kept. The owner's gate copies to the holder whatever does not fit its own socket's numbers, so the client is served on either. Each gate counts the segments that fit, and the socket whose count moves wins.
An idle client is asked: the owner's socket sends a keepalive each second, and after 2 s so does the holder's. Counting begins a round after both sockets were seen, so that a segment from before the later handshake counts for nothing.
The count starts at a random number, so a verdict on one socket is not repeated for the next. The rule that aged a paused gateway's sockets by a day is gone.

| option | why not |
|---|---|
| Ask only when the ages favour the holder | It leaves the mirror image, in which the owner was paused |
| Order the two by the epoch in the tunnel's header | It holds only if both SYNs came by one front |
| The client's sequence numbers or timestamps | A NAT mixes several clients' on one tuple |
| A plain ACK from the wrong socket, to provoke the client | A firewall drops it, since it is out of the window. A keepalive from the right one passes |
| Fall back on the ages after 10 s of silence | That is the guess again |

Of two holders, the one that lists last gets the route. That ends no socket: its follow-up brings that socket to the owner, where it meets the other.

**Cost.** Such a bucket is given back 2 s later, and the abandoned socket may send for that long. If the client has vanished, the bucket stays quiet, and its holder cannot be drained, until TCP ends one of the two sockets.
A quiet bucket's segments and a straggler's cost a second lookup of their socket. A holder of 63ae1b46 reports no count, so its socket wins only once the owner's has ended.

**No birth is kept any more.** At first a holder's half-open socket still gave way to a connection that had begun after it. Now it gives way when the owner's socket is heard after its last SYN-ACK, or when that is 10 s old.
So the three tables of births, the table of greetings and the age in a Prepare are gone. If the owner has only a TIME_WAIT there, the bucket waits for those 10 s, which the kernel's own repeats can stretch to 25 s from the SYN.

**A wrong step.** With K19d's fix alone, a drain repeated a listed SYN-ACK every second, so it never grew old, and each List renewed its time. The drain would have failed. That was found by reading; the simulation's half-open sockets die after 30 s, and hid it.
A drain now repeats nothing while it is being asked for its list.

### A client that has vanished

A second reader tried that cost on a lab. Sixteen clients used their ports again during a freeze, and one then heard nothing more. The drain of the returning gateway failed after 37 s, and so did the next.
It left that socket and one that only shared its bucket, and said only that the owner had not taken them. Before the change the ages would have settled it at once.

One fact needs neither the client nor a second clock. A socket that was served before its gateway's last proof of having no successor, in a bucket that was not quiet, is older than any other gateway's on its tuple.
So its client has finished another handshake since, and has given it up. The holder now says so (`HeldFlow.Oldest`), and that socket gives way after 6 s of silence. A client that answers still decides.

| option | why not |
|---|---|
| End either socket, or both, after so many keepalives | A client behind a cut would be reset. The application has chosen that time, by its own keepalive |
| Use the proof at once, and ask only without one | It saves 2 s, but the client's word is the better evidence, and the path that asks would hardly ever run |

`TestAClientThatIsCutOffHoldsUpNoDrainOfTheSocketThatItGaveUp` fails without the rule. The simulation's clients are seldom silent for 6 s, so it was also run with the rule deciding at once: it decided about 100 times in over 150,000 schedules, and none failed.

**What is left (X12c).** There is no such proof for a socket from the last second before the fault, in a quiet bucket, after a restart of the holder's agent, or if the holder's is the later socket.
With a silent client that drain still stops after 35 s, and loses nothing. It now names that client and the cause.

## S15b: not fixed

[The wait for latecomers](S15b-latecomers.md) ends early in five ways. Two designs were worked through, and neither was built.

**A bucket that has forgotten a handshake takes no SYN, and neither leaves nor is ceded, for 10 s.** This closes all five, and deletes the wait. But the flood goes on, so the bucket must stay shut from 10 s before its handoff until that handoff.

- A drain starts buckets in turn. If each shuts only when its turn comes, the waits add up. If all shut at once, a drain with `--within 10m` takes no new client for ten minutes, where today it serves them all.
- So the drain must plan 10 s ahead, and shut each bucket just in time. So must `move`, `rebalance` and a give-back. That is the work that is left.
- Even then every new client of that gateway waits 10 s or more in a flooded drain, to spare the few that take over 2.5 s *and* meet a second fault.

**The source takes a latecomer from any later owner.** That needs a table of the cookies that it has used, or a moved connection's first segment could be accepted twice. On a shared kernel even that is not enough, since the owner may have used the same cookie.
It closes two of the five. The others would each need a guard.

**A third design, from the second reader, not built or tried.** The first one needs a plan only because a shut bucket turns new clients away. Let the source stay the owner for those 10 s, and pass the bucket's new SYNs to its target.
The target serves them as a holder does, and gets a copy of whatever the source has no socket for. The source mints no cookie meanwhile, so after 10 s an ordinary handoff leaves no latecomer, and the wait for them can go.
No new client waits, so all buckets can begin at once. Nothing is in doubt when the bucket leaves, so a later fault has no wait to cut short. What it needs is a holder that takes SYNs, and a cession in those 10 s is still open.

## K19 cannot be fixed

A drain must end though somebody sends a SYN and nothing more. A real client behind a cut sends the gateway exactly those bytes, for as long as the cut lasts. So any rule that ends the first within a time T ends the second in a cut longer than T. Only moving the handshake escapes that.

For TCP with a request socket that can be done, [as was shown](K19-a-delayed-handshake.md): the owner keeps the numbers, and makes a socket in repair mode. It does not close the bug:

- A flood's handshakes do not fit in any table, and cookies have no state to move. Only their own kernel's secret can check them, and Linux neither exports nor sets it.
- A TLS handshake's state is inside `crypto/tls`, which cannot save it. And a client that stops halfway again looks like one that is cut off.

What remains is the choice of T. None of that client's bytes has been acknowledged to it by TCP in the first case, or read by an application in the second.

## K15 cannot be fixed

That SYN-ACK was rightly sent: it passed the gate while the bucket was this gateway's, and its handshake stays here as a straggler. It is only late. After the gate no program sees it, and no socket is charged for it, so nothing can recall it or report that it has left.
A marker behind it proves something only for one queue in order, which `fq`, `fq_codel` and a card with several queues are not. Priority for cookies [starved established clients](K15-a-queued-syn-ack.md).
Even a perfect fix would only move the queue one hop, to the switch, where the client sees the same thing. TCP is built for that: the segment has no data, and a connected client answers it with an ACK.

## Second reading

By a model that wrote none of the change.

**K19: not agreed.** No *wait* can cure it, and that much is shown. But the argument grants that a request socket's handshake can move, and that is the ordinary case: a drain, a cut, and no flood.
A gate can also mint cookies of its own, with the fleet's key, and the owner make the socket in repair mode. And a TLS library that saves its handshake can be written. These are costly, which is not impossible, so K19 stays a known issue.

**K15: agreed,** on the last argument alone. A tracepoint could see the segment leave, so "nothing can report" is too strong. But the client cannot tell a queue in the host from one in the switch, and loses nothing by either.

### On a fleet

Each ran once, on a busy machine, over both IP versions. A capture at the client saw no reset and no FIN in any.

| tried | result |
|---|---|
| Ports used again in a freeze, and then the successor frozen, so that the *holder's* socket is live. Two gateways and three, clients idle and sending | All 16 kept their connections. The holder's drain took 2.3 to 3.5 s |
| K19d's three gateways, with the second thawed 15 s into the drain | None of 40 got a second gateway's SYN-ACK. All 20 that had lost their last ACK got one repeat, and were served |
| 41,653 TIME_WAITs, drained twice in a row, each source then killed; 20,000 new connections from the same range of ports | About 1 s for each drain, with 2 and 4 handoffs aborted. 100 repeated FINs and 100 late ones were acknowledged, and no new connection failed |
| The same with 1,100, no timestamps, and both sources' agents restarted | Every FIN was acknowledged |

A connection that moves in FIN_WAIT2 and then closes has a test now, which passed at once. A dead gateway's client on an ended tuple was only read, beside the gate's test of it.

### The tests that changed

| group | verdict |
|---|---|
| `TestNoRepeatLeavesWhileAnotherHolderMayHaveItsClient` | As strict. The old route is not made any more, the core has a test of that, and the fleet above agrees |
| Taking a tuple back, now `yield_test.go` | Stricter: four ways to lose a note where there was one, and the fence is followed through every action |
| Ages and pauses, now `failover_rivals_test.go` | As strict about which socket lives. They no longer asked that a silent client's tuple be decided at all, which was the fault above. Two new tests do |
| Births | Rightly gone: nothing reads one |
| `TestHiddenPauses` | It alters an age that nothing reads today, so it only guards against a return to ages |
| The helper `step`, and the transcripts of returns and successors | As strict. They gain the fence, and a client that answers |

The tests of ended connections are [in their entry](cause-7-a-route-for-each-ended-connection.md#second-reading).
