# Twenty-two known issues: which are limits?

It had been argued that no design can fix twelve of the known issues, and that Linux behind an ordinary balancer does the same as ten more.
These verdicts are by a model that wrote none of those arguments and none of the code. It looked for a fix to each, with a change of protocol allowed, and with the promises in their order:
bytes, connections, a true exit status, time, and nothing moving unasked. It built no fix, so **none of the 22 is fixed**, and each has a test that shows it.

An issue became [a limit](../../docs/reference/limits.md) only if its claim held, and every fix that we found either narrows it or gives up a promise that ranks as high. The arguments about designs are from reading. The plain cases were run.

| verdict | issues |
|---|---|
| No design can prevent it | V52, A1, G15, X45c, L3c, V26 |
| The same, on a condition that is stated below | F3e, V31, V54, V19, G18 |
| Plain Linux does it too | V14, W10c, E8b, W42d, S15b, K15e, K27 |
| **Not agreed, so still a known issue** | V57, V5f, V40, V40b |

## Not agreed

**V57, a hidden pause.** That such a gateway sends cannot be prevented, since the pause can come between any check and the wire. But the harm is its resets, which end a successor's clients, and those can be.
The design: a gate sends no reset for an unknown tuple by its clock's word. It keeps the segment's tuple, and resets only once another host has answered a question that it asked *after* that segment came.
A pause after the answer then lets out only a reset that was already right. [Something like it was rejected](../bugs/V31-V57-F3e-what-a-node-cannot-know.md) because the last host of three would send no resets.
But that costs those clients only time, which now ranks below connections. It is a new part of the lease, and too large to add here.

**V5f, a worker that dies between the vote and the commit.** Plain Linux does lose a client whose worker dies after `accept`. But here the agent still has the socket, and knows that nobody was told to serve it, so a fix costs no promise.
The design: the agent keeps each cargo until the verdict (`loans.go` drops it at the `Adopt`). At the commit, `target.activate` holds back the loans of a worker that has gone. Once the search for survivors shows that its *process* has died,
and not only its link, they are offered to another worker, and get their verdicts when it accepts. If none does, they end and are counted, as now. The receipt waits for that.
This needs a new state after the commit, which an agent that restarts must recover, and the simulation must model. It gains the few milliseconds before a crash would have ended those clients anyway.

**V40 and V40b, a client that awaits a greeting.** The claim is false but for one case. On plain Linux that client hangs only if its backend has died. If the backend was merely cut off, its next SYN-ACK wakes the client, which is greeted.
If the balancer has moved the flow, that SYN-ACK draws a reset from the new backend, so the client knows at once. Relay withholds the repeat in both cases, and the client hears nothing.
The design is [the one that K19f left unbuilt](../bugs/K19f-a-stale-handshake.md): a successor remembers, up to a bound, the tuples that it answered. When it gives a bucket up, it says that this list is whole. A handshake that is not on it is then in no doubt, and is prompted.
For V40b the successor's own handshakes need the same word from each holder. The client would still wait while the doubt lasts, and for good after a death, a lost agent or a flood.

## No design can prevent these

| issue | the two histories that look alike | what we tried |
|---|---|---|
| V52 | A fleet whose disks have all gone back, and one that was powered off at that time. Or the write was on two disks, of which one was emptied and one put back, so no copy is left. | A counter outside the fleet is one more disk that can go back. To confirm a write only when every member has it stops the store whenever one is down. Relay has no say in the votes of your own etcd. |
| L3c | The same, for NATS: a majority of two, of which one forgets. | Waiting for all three stops publishing whenever one is down. A publisher could keep its messages until all three have them, but it may have exited, and their numbers have been given to others. Relay does not start that NATS, so it cannot hold a member back. |
| A1 | A slow reader, and a client that sends everything before it reads. The second's `write` ends only by an acknowledgement or a reset. | Both choices lose bytes, so the order does not decide. Plain Linux chose the other way in our run, and lost 89% of the output. Relay's reset at the end still says that the input was not read. |
| G15 | None is needed: a ping is reached only by keeping all that is before it. | A spool on disk moves the bound. An unasked pong is legal, but lacks the ping's bytes. To drop messages puts time before bytes. |
| X45c | A backend that will be back in a second, and one that never will. | A spool on disk, or in the log, helps only if that host returns or another proxy is left. Giving up only the clients' ends narrows it. Bytes come before time, so waiting is the right default. |
| V26 | A sound handler and a faulty one, until it closes. Only it had the state. | A `Close` that is ignored leaves a socket with no state to go with it. Telling one handler at a time would lose one client where a few handoffs are lost now, but never none, and [handlers that wait for one another hung](../bugs/V26-a-trial-with-one-client.md). So the first loss is the limit. The number, which is what its test shows, is a choice. |

### On a condition

**F3e: while a timer declares death,** as for [K14](what-cannot-be-fixed.md#k14-agreed-but-not-for-the-figure). Each side of a full partition sees just what it would had the other lost power.
A rule that silences the smaller side also silences the last host of three, which ends connections. With no timer, every crash waits for an operator.

**V31: while a drain must succeed beside a front that is off.** We could fail the drain until the operator vouches for each silent front. Then no drain, and so no roll, would succeed unattended while one host is down, though its clients had all moved.
The front could instead drop packets until it has news, but its clients would wait just as long. What is at stake is their time: the drained host has no connection left, and nobody is reset.

**V54: while a reboot of the log closes nobody,** as for [L3](what-cannot-be-fixed.md#l3-agreed-on-a-condition). We asked whether the order now calls for closing every subscriber at each such reboot. It does not: the messages are gone under either rule, which changes only how soon a subscriber is told.
A token that is handed to the proxies at an orderly stop narrows it, but a snapshot of the stopped log has that token too.

**V19 and G18: for a backend that is not changed.** A number on each call, by which a backend knows a repeat, would fix both. But the backend must keep that number with its effects, and one that can be changed already has a simpler remedy.
Without it, a request that was dropped unread and one that was acted on put the same segments on the wire. To send it again repeats or skips a message in silence, where now the client is told.

## Plain Linux

[`plain-linux.py`](plain-linux.py) makes a client, a balancer and two backends in network namespaces, with plain sockets and nothing of Relay's. The balancer is HAProxy 2.6.12, or NAT in nftables 1.0.6, or a route with direct return, which is how a stateless balancer steers.
On Linux 7.3 each case ran three times, with the same outcome each time. Each time its control, with the fault left out, showed no harm.

| issue | balancer | the fault | what happened | the same? |
|---|---|---|---|---|
| V14 | HAProxy | The server's sockets are closed, as at a shutdown. A second backend is up. | The client was closed. | yes |
| W10c | NAT | `conntrack -F`, after the rule has changed to another backend. | The client was reset. With the rule unchanged it was served, as Relay's are outside a move. | yes |
| E8b | route | A cut, with a user timeout of 1 s. | The socket ended after 1.4 s. | yes |
| W42d | route | The backend can send nothing to the balancer, which then chooses afresh by a health check. | The client was reset after that one check, of 2 s. | yes, and sooner |
| S15b | route | A cookie's last ACK is lost, and the flow goes to another backend. | The client was reset. | yes, after one move |
| K15e | route | The backend closes behind a queue of 40 kbit/s, and the flow goes to another. | 8 old segments came after the other's answer, the last by 2.5 s. | yes |
| K27 | route | Each segment also leaves from a second host, by nftables' `dup`. | The client got it from both, and read each byte once. | to the client |
| V5f | HAProxy | The worker is killed between `accept` and `read`. Its listener lives on. | The client was closed, though `redispatch` was on. | yes, but see above |
| V40 | route | The last ACK is lost, and the backend dies. | The client heard nothing in 8 s. | yes |
| V40 | route | The last ACK is lost, and the backend is cut off for 4 s. | The client was greeted. | **no** |
| V40b | route | The last ACK is lost, and the flow goes to another backend. | The client was reset, and did not hang. | **no** |
| A1 | route | Input comes after `close`, with 1 MiB to deliver. | The client got 114,392 bytes and a reset. | no, and none was claimed |

**What these runs are not.** No host was rebooted for V14. In W42d the script itself makes the check and changes the route, and a balancer that kept its table of flows through a boot might do better. In S15b cookies were forced by a sysctl, with no flood.
K27's trigger has no plain form, since no two plain hosts have one socket, so we ran only its effect.

**The fixes that we looked for.**

- **V14.** An inhibitor, or a handoff without the store, each removes one trigger. Nothing moves a client that has no target, or whose worker gives up no state.
- **W10c.** The handshakes could be copied to `/run` too. Root can delete any copy.
- **E8b.** A timeout that outlasts a cut which has yet to show is late for a client that has gone, against what the application asked.
- **W42d.** A clock that is kept on the front's disk is behind by the time that it was off. With no round trip the gate can only guess that a packet is new, and a wrong guess lets a dead gateway send.
- **S15b.** Cookies of the gate's own, with a key for each gateway, might tell two owners apart on one kernel. But then the agent must make each such socket, so no client would connect in a flood while it is stopped.
- **K15e.** The kernel's word that a socket is freed covers its own queues, but is dropped under load. Nothing covers the card's queue or a switch's.
- **K27.** [A second fence in netfilter](what-cannot-be-fixed.md#k27b-not-agreed-as-the-row-has-it) would stop a program that only goes first, so this is no proof. But [what is left](../bugs/K27-another-program-first.md) is a repeat, which any network may give a client, and by reading every freeze would pay for that fence.

## Three new tests

| issue | test | how it shows |
|---|---|---|
| L3c | `TestAMemberOnAnOldDiskCostsNoConfirmedMessage` | Three stock NATS servers confirm a message on two. One of those goes back to an old disk, and forms a majority with the third. The head is then below that message. With that disk kept, nothing was lost in three runs. This bears out the cause that [its entry](../bugs/L3c-a-nats-member-on-an-old-disk.md) had inferred. |
| V40b | `TestAClientThatAwaitsAGreetingIsWokenThoughItsBucketMovesAfterAFailover` | In the core, a handshake that began in a quiet bucket moves and is not prompted. The same one is prompted after an ordinary move. |
| X45c | `TestAProxyStopsThoughItsBackendNeverReturns` | `Stop` has not returned after its client is closed and three more calls have failed. |

A draft of L3c's test failed in most runs before it reached its fault. It published while a member was starting, and the log [rightly refused](../bugs/N18-a-copy-from-an-earlier-run.md#the-retry-now-fails) to confirm the retry. It now sends a new message until one is confirmed.
