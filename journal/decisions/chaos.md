# Crash points, chaos and planted bugs

All runs were on one 32-core host that other work kept at a load average of 50 to 500. The stalls say as much about that as
about Relay.

## Choices

**Crash points come from the actions.** Hand-placed points drift from the code. Every step already passes through
`perform`, so one hook names them all. Sending, dumping and the like finish in the background, so the first "after" points
would have been the same as "before"; the hook waits for the effect. Aborts and stragglers are brought about by losing votes
and yields, because waiting for a deadline to be missed is not repeatable. There are 202 points. None lost a connection.

**Losses are attributed one by one.** "A gateway was killed about then" would excuse almost anything with three faults at a
time. The last sender in the capture is not enough either, since a target can own a connection and not yet have sent for it.
So the link is cut first, the sockets are listed, and only then is the power cut. A worker is stopped, listed and killed.

**Publishers are out of harm's way.** One that is lost cannot know which of its last messages were sequenced, and then a
gap or a repeat in a feed would prove nothing. They use a Tidewater server on the backbone's node.

## What chaos found in Relay

| seed | what the clients saw | cause | fix |
|---|---|---|---|
| 1 | 2 FINs, from a healthy gateway | A TLS or WebSocket handshake had 5 s. A cut of 3 s and TCP's backoff used that up. | 15 s, which outlasts the retransmission at 12.6 s. A dawdling client can hold up a drain for longer. |
| 2 | 1 reset, on a healthy gateway | It was a straggler, and its bucket's new owner died with the list. The heir knew nothing of it. The simulation had this down as excused. | Gateways publish the buckets whose stragglers they hold, and a holder is the heir. `TestATargetLostAfterTheCommitCostsNoStraggler` fails without it. |
| 14 | 2 lost connections drew ACKs with foreign numbers, before their reset | By the numbers, a TIME_WAIT from the tuple's last connection, left on a gateway that the bucket later came back to. | A commit destroys the TIME_WAITs that it gives up. |

The crash points found one more, on a busy host: an agent that was started just after its predecessor's SIGKILL found the
hold's device still taken, and exited. It now waits up to 3 s for it.

The second fix was partial, and has been [replaced](heirs.md). That entry also has the follow-ups that were aborted with
"epoch 1 of ... is stale" after their source's agent had restarted.

## What was wrong with chaos

| seed | false alarm | cause | change |
|---|---|---|---|
| 7 | 2 clients timed out and were never reset | They were waiting for an answer, with nothing in flight, when their host died. Nobody can tell such a client. | The clients send keepalives. The rule is as it was. |
| 6 | 3,654 connections skipped sequence numbers | A tap saw nothing, and counted no drop. If a link comes up while a packet socket's ring is being made, Linux 6.18 never attaches the socket. A short script did the same when the link came up 10 or 20 ms in. | A tap refuses a link that is down. |
| 14 | 2 resets that no fault explained | As far as the logs show, a source committed, its target's agent was killed, and the source then lost its power. That may cost a reset. But the source had never sent for them, and had closed their sockets. | The other gateways' sockets are listed too. This one loosens the check. |

Two tests depended on timing. `no-fence` was caught on 19 connections at first, but later on none in one run and on one in the
next, so the bug now stretches each freeze, and was then caught on 51. And the test of a lost target undrained its spare gateway while the drain was
running, which gives up after 3 s with nowhere to go. All three of its faults failed so in one run. The spare now serves
throughout, and is only stopped until the point is reached.

## Clients that were never reset

Seed 11 left a few clients to time out after 90 s. I took three guesses into it: they sent no keepalives, a quiet route swallowed
their resets, or an owner forwarded to a dead holder. None was the cause. Nor was it true that they had nothing unacknowledged: the
capture had only what the servers sent.

With `--faults 14` it passed twice. With 70, `ss` on the client showed dozens of sockets in their seventh and eighth backoff, with
data in flight, and such a socket sends no keepalive. So I ran `--faults 60 --churn 100` with a sniffer on the router. It failed, on 8
clients. Of the 63 that I followed, each silent for over 28 s, **every unanswered try had been tunnelled to a gateway that was cut off, or had died in the last
15 s or so**. One of them:

| silent for | its try went to | which was |
|---|---|---|
| 12 s | gw2 | 2 s into `wipe-gateway`, after 7 s of `isolate-gateway` |
| 18 s | gw2 | back, but all the stores had been wiped |
| 32 s | gw2 | 2 s into `kill-gateway` |
| 60 s | gw3 | dead, in `kill-target` |
| 113 s | gw3 | sound, and the wait ended |

The seed fixes the faults' order and lengths, so its deaths kept falling on TCP's backoff. Subscribers waited just as long, unnoticed:
only visitors have a deadline. So the test was wrong twice. It blamed Relay for packets that it had itself destroyed, and it would have
passed a reset that was swallowed for a minute.

| option | why not |
|---|---|
| More patience | A plain loosening, and four lost tries make it 208 s. |
| Cap the clients' backoff | They would no longer be stock, and more tries would hide a swallowed one. |
| Excuse a timeout if faults were about | Some always are. |
| **Follow each packet** | Chosen. The patience is still 90 s, and every dead host's client is now held to 15 s for each packet. |

The guess about quiet routes was a real bug all the same, in two forms. Each restart of an agent gave them another minute. And an agent
that restarted in a follow-up took every flow with no socket for a TIME_WAIT, so a rebooted holder's clients got no reset for that minute.
The route now holds the time at which it ends, on a clock that runs from boot. `quiet_ends.txt`, `lost_straggler.txt` and
`TestTheStragglersOfADeadHolderAreReset` fail without that. The last also shows that an owner stops forwarding to a holder that stays off.

## Narrowing the excuses

| was excused | is now |
|---|---|
| a socket gone from its last sender and lying on any gateway, by any host's death | only if that gateway's gate has it dormant, from the dead host |
| anything that the dead host had last sent for, or had a socket for | not if it had already gone, or another gateway was serving it |
| a connection that another gateway went on sending for, up to a second after the death | not |
| any reset after a FIN, and any sender after such a reset | as in the bench |
| every reset and FIN to a lost client's address and port, at any time | that connection's, from the death on |
| any refusal between a gateway's death and its return | one client for each refusal that this gateway sent after it had lost power |
| a cut of over 3 s | over 4.5 s, as promised |

The gates are read from their pinned maps. Asking the agents would have been simpler, but in the case that began this the agent was dead.

The narrower checker found nothing more in Relay. These ran two at a time on a busy host, with `--connections 4000 --size 2000 --operators 3`.
The last three had the heir's quiet, and the allowance for it.

| seed | faults | churn | handoffs | violations |
|---|---|---|---|---|
| 11 | 60 | 100 | 187,225 | 0 |
| 12 | 40 | 300 | 111,474 | 0 |
| 13 | 150 | 200 | 368,304 | 0 |
| 11 | 260 | 20 | 590,476 | 0 |
| 14 | 150 | 300 | 314,865 | 0 |
| 11 | 60 | 100 | 227,310 | 0 |
| 11, with `--patience 45s` | 37 | 100 | 99,830 | 0 |

No dead host's client timed out in those, so they did not try the new excuse; [a later run](../reviews/changed-tests.md) did, with a stricter form of it. I cut the patience to 35 s to provoke it, and that run
**failed**: 36 clients timed out. The three that it described were still connecting, from the start of `isolate-gateway gw2`, which two more deaths and a wipe of
the stores followed. A SYN is sent again at 19 s and then at 35, and I left that unexcused. With an heir's quiet made endless on purpose, the new rule reported
the swallowed packets.

## Figures

Four labs ran side by side, each for about eight minutes, with every kind of fault:

    relay lab chaos --seed N --faults 260 --connections 4000 --size 2000 --operators 3 --min-handoffs 250000

| seed | handoffs | violations | lost with a host | lost with a worker | p99 stall, ms: control | handoffs alone | with faults |
|---|---|---|---|---|---|---|---|
| 11 | 706,620 | 0 | 10,507 | 2,257 | 16.2 | 59.3 | 842 |
| 12 | 738,813 | 0 | 11,809 | 7,138 | 17.4 | 39.3 | 6,158 |
| 13 | 745,283 | 0 | 14,789 | 5,227 | 29.0 | 46.1 | 3,862 |
| 14 | 575,904 | 0 | 18,938 | 5,508 | 27.1 | 57.9 | 3,347 |

That is 1,040 faults and 2,766,620 handoffs. The same four seeds had run once before, without the changes that seed 14 led
to: 11 and 12 passed, 14 is above, and **13 broke `short-stall`**, with a p99 of 215.5 ms among handoffs alone against a control
of 14.2. All four labs were then in that window at once, on a host with a load average near 100. The second time they were
started 18 s apart. Nothing in Relay was changed for it, and the load is only the likely cause. [The final campaign](#the-final-campaign) started them together again.

### Again on a quiet machine, with one violation

The same four, started together at `4c30fcc57e77`, after the drain's pace had become adaptive:

| seed | handoffs | violations | p99 stall, ms: control | handoffs alone |
|---|---|---|---|---|
| 11 | not kept | **1** | 11.9 | 56.4 |
| 12 | 744,657 | 0 | 24.9 | 59.8 |
| 13 | 575,119 | 0 | 15.4 | 137.8 |
| 14 | 460,310 | 0 | 14.8 | 94.3 |

Seed 11 broke `all-or-nothing`. One plain TCP client connected, had 116 bytes from gw1, and about a second after connecting heard the last
of any gateway. It timed out 90 s later, never having been reset. Its logs were not kept, and the cause was [found later](#clients-that-were-never-reset). Two guesses, from reading: a `Quiet` route swallows the reset that the client is due, and each
restart of an agent renews it for 60 s; or an owner goes on forwarding to a holder that has lost the flow. Neither was the cause; the first was a bug all the same, and is fixed.

At that commit the 60,000-connection `kill-target` run below kept every promise: p99 stall 58 ms among handoffs and 85 ms with the
fault, against a control of 44, and 247 connections lost with the target. A million simulated schedules passed too.

### Five more, to find that cause: two fail

Seeds 11 and 21 to 24, together, on the same code but for tests and documents. Seeds 22 to 24 passed, with 1,702,467 handoffs.

- **Seed 11 failed again, in the same place**, so it can be reproduced: fault 10, `kill-target gw3`, about 35 s in. Two clients that had just
  connected to gw3 heard from it for the last time as it died, and timed out after 90 s with no reset. They had nothing
  unacknowledged, so only their keepalives could have drawn one. That reading was wrong too: [later faults had taken every try](#clients-that-were-never-reset).
- **Seed 21 broke `one-sender` and `no-reset-or-fin`, on 68 connections.** gw1 was killed and rebooted while every store was wiped and gw2 was cut from gw3
  (faults 205 to 207), and then the agents of gw2 and gw3 were killed. gw1 went on to reset connections that gw2 and gw3 were still serving.
  No byte was wrong. They look like stragglers of gw1's buckets, whose holders lost their right to inherit along with the store,
  and kept sending. That was a guess from the record, and a wrong one. The cause, and its fix, are in [heirs.md](heirs.md#what-the-simulation-found-once-it-could-lose-the-store).

The first was the test's own fault. Both seeds ran again in [the final campaign](#the-final-campaign).

### Before those

Earlier, shorter runs used `--without wipe-store`, and had no `wipe-all-stores`: seed 1 with `--connections 300 --faults 15`,
seeds 2 to 4 with `--faults 60`, and seeds 5 to 7 with `--faults 120 --connections 4000 --size 2000 --operators 3`. Those that
are not in the tables above passed.

A target killed in a burst, before the TIME_WAIT fix:

    relay lab chaos --seed 60 --connections 60000 --faults 1 --only kill-target --size 2000 --round 10s --operators 1 --churn 0

The drain moved all 60,000 in 6.4 s and aborted 2 handoffs. The 1,214 connections that had been committed to the target were
reset, and connected again. There was no violation in 273,883 handoffs. The p99 stall of those that lived was 131 ms, against a
control of 38 ms.

The same command on later code, with the crash and chaos tests running beside it, **broke `short-stall`**: 209.9 ms among
handoffs alone, against a control of 150.9. It kept the other promises. The drain took 8.5 s, and 205 connections were lost with
the target. It ran alone in [the final campaign](#the-final-campaign).

The planted bugs, from one run of `go test ./test/chaos -run Planted -v`, with 60 clients:

| bug | what the checkers said |
|---|---|
| `no-fence` | 19 new senders acknowledged less than the old one had, and 19 clients never got all that they were owed |
| `no-epoch-check` | 7 clients never got all that they were owed |
| `early-activation` | 21 connections had senders taking turns, and 9 clients got wrong data |
| `late-resumption` | 83 timestamps stepped back, and 17 clients got wrong data |
| `no-forwarding` | p99 stall of 305 ms in the first second of handoffs, and 1,734 ms later; but the control had 267 ms |

## The final campaign

At `5793bf1`, with the [narrowest excuses](../reviews/changed-tests.md#the-last-reading). Each command ran once, and none is left out. The first four started together, as in
[Figures](#figures), and the 60,000 connections ran alone afterwards, by the command [above](#before-those). Four rounds of the audit and a few small tests ran beside
the four for some minutes, after their faults had begun.

| seed | faults | handoffs | violations | lost with a host | with a worker | p99 stall, ms: control | handoffs alone | with faults |
|---|---|---|---|---|---|---|---|---|
| 11 | 260 | 741,232 | 0 | 7,617 | 4,986 | 7.5 | 42.6 | 6,788 |
| 13 | 260 | 818,991 | 0 | 13,623 | 6,874 | 10.5 | 124.9 | 2,436 |
| 21 | 260 | 674,443 | 0 | 15,142 | 8,408 | 9.9 | 58.5 | 2,276 |
| 77 | 260 | 791,724 | 0 | 9,817 | 3,615 | 6.8 | 66.6 | 6,657 |
| 60 | 1 | 388,003 | 0 | 955 | 0 | 23.9 | 59.1 | 60.3 |

That is 1,041 faults and 3,414,393 handoffs. Each of the four had all 17 kinds of fault. With seed 60 the drain moved 60,000 connections in 4.1 s, and aborted one handoff.

- **Every loss was put down to the death of its own host or worker.** No client timed out, and none was refused in a boot. So neither of those excuses was used, and only
  unit tests have tried the narrower one. The report does not count how often the check of each packet made an allowance.
- Seeds 13 and 21 ended with 3,968 and 3,999 of their 4,000 connected. Each had lost a gateway in its last seconds, and nobody connects again once the traffic stops,
  which is the likely reason.
- Seeds 11, 13 and 21 had each failed before. A seed does not replay a failure, so these passes add to the evidence and do not undo those runs. Seed 13's stall is
  again the worst of the four.

## A straggler in doubt

Seed 7 with 40 faults failed twice, and both times the judge was wrong.
First it wanted a reset for a front's copy to an earlier owner, while the real owner was frozen. Each of the six clients that it showed had such a hop, and no other unexplained one. The trail now tells copies apart.
Then an owner held three clients' packets for 26 s, and forwarded them when their holder was declared dead. That is what a target in doubt of a follow-up must do, but the judge looked only at the bucket's route.
It now also reads the flow's own (`TestAStragglerMayBeHeldOnlyForAFaultyPeersDecision`). That cause is inferred from the trail, since the gates' samples were not kept.

**Review.** The new excuse needs a sample of the flow's own route, and a fault of the very peer that the route names. So a hold with no faulty peer is still reported.
But it lasted as long as that fault, so an owner that went on holding after the peer's death would have passed, which it did not before. It now ends 10 s after the proof, unless another fault may have put that off.
The test's case for that failed before the change. The judge still cannot see a handoff's phase, so a hold before the vote is excused too. Seed 7 was not run again.
