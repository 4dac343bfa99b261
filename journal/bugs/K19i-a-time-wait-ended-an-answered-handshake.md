# K19i: an earlier connection's TIME_WAIT ended a handshake that its client had answered

**Found by:** the simulation, at seed 790512155, in a million fresh schedules. It has not been shown on a real fleet.

## What happened

| at | |
|---|---|
| 4.0 s | A connection ends on gw2, and leaves a TIME_WAIT. gw2 is then cut off, and loses the bucket |
| 7.9 s | The port's next client gets a SYN-ACK from gw1. That drains, and the handshake moves to gw3 |
| 13.0 s, 16.0 s | The client's answer reaches gw3, as a copy. gw3 fails twice to finish the handshake |
| 20.6 s | gw2 has inherited the bucket again, and gw3 cedes it. The client answers twice more, but only an owner can finish a handshake that has moved |
| 22.5 s | gw3 lists it as half-open, and 13.8 s old. gw2 has its old TIME_WAIT, and calls the handshake superseded. gw3 forgets it |
| 66.6 s | The TIME_WAIT is over, and the client's next segment draws a reset |

## The cause

The core was wrong. `winner` gives a holder's handshake 10 s to finish, and takes one that has not for forged or abandoned. That is sound for a socket, which its client's answer opens.
A handshake that has moved stays half-open on a holder however often its client answers, and the list did not say that it had. [K19h](K19h-T33-two-fresh-schedules.md) was the same mistake in a drain.

The [promises](../../docs/reference/promises.md#unfinished-handshakes) allow a handshake to be given up after 10 s on a tuple that two gateways have, so their letter covers this.
But this client had done its part, and would have been served had its handshake not moved. So the judge stays as it is.

## The fix

A holder's list says whether the client has answered (`HeldFlow.Answered`), and such a handshake wins against a TIME_WAIT, as a connection does. The owner keeps the TIME_WAIT's numbers.
The rest is the path of a tuple on which the owner has nothing: the handshake comes in a follow-up, and the client's next answer finishes it. In this seed that is 0.5 s after the list.

The flag is a spare bit of wire 4. Earlier versions do not carry it, and decide as before.
`TestAnEarlierConnectionsTimeWaitEndsNoHandshakeThatItsClientHasAnswered` fails without the rule.

| option | why not |
|---|---|
| Excuse it in the judge, which excuses only a socket that is given up after 10 s | It would hide a reset that can be avoided |
| Let any handshake win against a TIME_WAIT | Its client may be the one that left the TIME_WAIT, and a route would let a second SYN-ACK out ([K19d](K19d-a-repeat-after-two-failovers.md)) |
| List an answered handshake as open | Against an open socket it would wait for a `Hearing`, which needs a socket. A silent client would then hold up a drain |
| Let a holder finish it | That is the whole cure, and a change of protocol that is too large so near a release |

**A wrong step.** The first fix also asked whether the client had reset the handshake. Its test showed that the list's own look at the kernel forgets such a handshake, so that went.

**What is left,** by reading. A handshake still gives way after 10 s if no answer has reached the holder's present agent, or if the owner has an open socket on its tuple. The promises allow both.
The judge would report either for a handshake that has moved, so a fresh seed may yet do so.

## The runs

| schedules | the rule decided | failed |
|---|---|---|
| all of the simulation's tests at 50,000, as in CI | once, besides this seed | none |
| 20,000 from 800000001, in a weather made for it: 20 s of unheard gateways, much churn, and 30% of packets lost | 4 times | 800013834, in which no handshake was listed as answered. It is K62, and passes with that fix |
