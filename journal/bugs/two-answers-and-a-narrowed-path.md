# Chaos with a lossy WAN broke `one-sender`, and the checker was wrong twice

**How it showed.** With `relay lab wan --loss 1% --mtu 1400` added during chaos, the capture reported that two gateways had answered one SYN differently, and that a new sender had skipped sequence numbers. [A review](../reviews/the-rebuilt-handoff.md) guessed both causes, and proved neither.

**Wrong guess.** That loss was the trigger of both. Two runs with 3% loss and no `--mtu` kept `one-sender`, over 14,941 handoffs.

## The skipped numbers

With `--mtu 1400` and seed 811, 31 connections broke the rule. We printed what followed the culprit for seven. All were on IPv6, within 35 ms of each other, and had the same shape.

| time | sender | sequence number, from the last byte sent | length |
|---|---|---|---|
| 0 | the new one | 2,856, which is two segments of the old size | 589 |
| a round trip later | the same | 0 | 3,445 |

**Cause,** from that shape and from Linux's IPv6 output. A gateway learns the narrower path from one connection, and notes it for the client's address. Another socket cuts one more batch to the old size. IPv6 drops its full segments before the link, and sends its short tail. That needs no move: the checker just asks nothing of a sender's later segments.

**Harm.** One round trip, once. No byte was lost or wrong.

**Fix.** Chaos tells the checker of a narrowed WAN. A gap on IPv6 that would not have fitted that path may then be skipped, if it is at most one batch and every byte of it is sent later. Without such a WAN nothing has changed.

## The two answers

**Cause.** An unfinished handshake moves after half a second. If its client then repeats the SYN, the new owner's kernel answers with new numbers. The source has destroyed its half-open socket by then, so there is one sender.

**Harm.** None was found. The danger would be a client that takes the first answer, and meets the second's half-open socket, which would reset it. The gate takes that ACK before the kernel sees it. `TestAClientMayTakeEitherAnswerToItsSYN` forces both choices on a real fleet, over IPv4 and IPv6.

**Fix.** The checker follows the answer that the client took. It leaves out the others only if each came at least half a second after the last, before the connection began, and was never heard of again. So two answers to one SYN, a source that repeats its answer, and two finished handshakes all still break the rule.

| option | why not |
|---|---|
| Have the owner repeat the first answer | It would mend no harm, and the gate would have to forge a SYN-ACK with options. |
| Excuse any second answer on a lossy path | It would hide a SYN that reached two gateways. |

## Both excuses were too wide

A review made up traces that they hid. A source could repeat a spare answer after its successor had spoken, so the gateways must now take turns. Any segment could follow the gap, so it must now be a tail that fits the path. The runs below came before that.

## After both fixes

`one-sender` was kept with seeds 811 and 55102 at 1% loss and an MTU of 1,400, and with seed 812 at 8%. Builds that printed each use showed the gap's rule at work in 55102, and the answers' rule in 812.

## What chaos still gets wrong with a lossy WAN

It does not know what the WAN dropped. So it blames the fleet for a stall that a lost retransmission has doubled, and for a handshake that timed out behind such a stall. It also reported the FIN to a client whose gateway was killed as it left. We read those from the traces that it printed, and did not prove them. Its page now says so.
