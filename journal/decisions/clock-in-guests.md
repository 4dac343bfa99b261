# The clock, in starved guests

`TestTenThousandMoves` failed in two ways in emulated guests, and never on the host. [Linux 6.1](linux-6.1.md#not-explained) left the first unexplained.

## A segment dropped for its timestamp

`Activate` resends an overdue flight in segments that it forges. It reads the socket's clock, and then sends. Meanwhile the socket may answer a held packet on another
processor, so the two can leave in the opposite order to their timestamps. The client's kernel drops the second (PAWS). No clock has stepped back.

| 10,000 moves in each unit | flights resent | timestamps that fell | PAWS drops |
|---|---|---|---|
| host | 0 | 0 | 0 |
| host, with every flight marked as overdue | 19,999 | 15 | 15 |

So it takes an overdue flight, and only a starved guest had any. In all 15 the forged copy came second. The one fall that a guest had logged was the other way round; we did not see that again.

We left the system alone. A copy is dropped only if the client has just taken a later segment in order, and then it has no use for the copy. The other way round costs what a
packet that the network reorders costs. Stamping copies with the snapshot's clock would rule that out, but then every copy would be behind the socket's first ACK. Sending them before
the hold ends would resend flights whose ACKs are in the hold.

The test's network now loses the copies, after checking that each has the socket's own time. It still allows no drop at all. It also had a race of its own, which we saw by
reading and not in a run: a segment that was just past the source's fence could be collected after the target's first.

## Drift

The test allowed the clock to gain 2 ms a move. The gain has three parts, and only the first is fixed.

| part | host, ms ticks | host, µs ticks | a guest with a third of a core, µs ticks |
|---|---|---|---|
| rounding, up to two ticks | 1.9 ms | 1 µs | under 0 |
| the lead that pacing may have had, which grows with the round trip | at most 0.12 ms | at most 0.05 ms | at most 1.5 ms |
| the time from the start of the dump to its reading of the clock, which the snapshot's age includes | not measured apart | | |
| all three | 1.9 ms | 0.04 to 0.07 ms | 2.7 ms |

So the limit measured the emulator. Now the rounding may be two ticks, which for microseconds is a thousandth of the old limit, and the lead twice the time that the socket's bytes
take at its pacing rate. Adding two ticks to the first, or 1 ms to the second, fails the test. Our first try held the lead to a twentieth of the round trip. That let 2 ms through, because a clock that gains lengthens the round trip.
