# Dump and restore: what goes where

## Unsent data is written before the commit

Repair mode marks whatever is written as sent, so the usual recipe writes unsent data at activation. Then a write can fail
after the commit, and an agent that died half-way must work out how far it got. Instead Restore shuts the send window, steps
out of repair mode, writes, and steps back. The FINs go in there too. Activation changes no queue, so it is safe to repeat,
and held ACKs release data as soon as the gate opens.

## The ACK that the fence ate

The kernel books an ACK as sent before the fence drops it, so a snapshot cannot show that one is owed. We assume so if data
came in the last second. The window probe that repair mode offers is no use: it lies outside the peer's window, so its ACK is
ignored. A forged ACK would carry a stale window if activation were repeated. So we hand the socket one byte far beyond its
window, and it answers with an ACK of its own. That is most of activation's cost.

## Urgent data

A peek and `SIOCINQ` both stop at an urgent byte, and agree on a queue that is too short. Turning on `SO_OOBINLINE` exposes
that, but an agent killed at that moment would leave the stream changed. `SO_PEEK_OFF` reads past the mark and changes no
stream, so such a connection moves instead of being refused.

## Cost

Microseconds per call, IPv4, on a busy 32-core virtual machine (`go test ./internal/repair -run '^$' -bench BenchmarkMove`):

| unread | Inspect | Dump | Discard and close | Restore | Activate |
|---|---|---|---|---|---|
| none | 8 | 33 | 9 | 40 | 15 |
| 4 KB | 8 | 40 | 9 | 40 | 14 |
| 1 MB | 9 | 277 | 33 | 160 | 20 |

60,000 sockets take 3 s of processor time on the source and 3.3 s on the targets. Over half of a dump is reading some thirty
socket options, to learn that they are at their defaults. Queues are not pooled, because a snapshot owns its bytes.

## Can the tests fail?

We broke the code in eight ways, and each time the test that should have failed did: no second look for segments that slipped
in, the wrong end of a long peek, nothing read past the urgent mark, no owed ACK, no resend, no push, no path MTU, and a clock
that steps back. Fuzzing ran 600,000 inputs through decoding and Restore, on real sockets, and found nothing.

One check was wrong. It allowed no reset at all, and failed on two overloaded cores. The packets showed ordinary TCP: an end
had retransmitted its last FIN, got two ACKs, and reset the second because its socket had gone. The check now excuses
exactly that reset, after both FINs and just past its sender's, and no other.

## A timestamp that fell

The audit saw a timestamp fall at one change of sender in some 60,000, on a slow reader. We had taken the socket's clock for the highest
timestamp that it had sent. It is not: a paced socket, which is any under BBR or `fq`, stamps even a bare ACK with the time at which its next data may leave.
The peer then discards the target's segments until the clock catches up. `TestAPacedSocketsClockDoesNotStepBack` forces that, and saw 7 discarded.
That the audit's case was this one is inferred; it had not kept the two values.

The kernel does not tell that time. A fixed jump of a second would be safe, but would spoil the round-trip samples from held ACKs, on every move. So the dump
works out twice what the last burst can have been given, less the time since. That is nothing for an idle socket, and a few milliseconds for most others.
