# Priming: teaching a new socket what the old one knew

Repair mode restores the streams and nothing about the network. This is what that costs, and what we did about it.

Figures are from Linux 7.3 on a shared, busy 32-core virtual machine, over a user-space path between namespaces, with a
freeze of 10 ms. Each is the mean of five runs of

    go test ./internal/repair -run '^$' -bench LostFlight -benchtime 5x
    go test ./internal/repair -run '^$' -bench Bulk/150ms/download -benchtime 5x

and so on for the other paths. The benchmarks get each technique by blanking fields of the snapshot. So "plain" still has
the right MSS, buffers and clock.

## A lost flight

The path has a round trip of 50 ms, and lost a flight 100 ms before the move. Milliseconds from the move's start to delivery:

| peer, segments | no move | plain | round trip primed | and flight resent |
|---|---|---|---|---|
| ordinary, 1 | 207 | 1,058 | 325 | 38 |
| ordinary, 6 | 166 | 4,231 | 263 | 37 |
| no SACK, 1 | 201 | 3,181 | 315 | 38 |
| no SACK, 6 | 296 | 3,197 | 422 | 38 |
| no timestamps, 1 | 204 | 1,043 | 306 | 37 |
| no timestamps, 6 | 164 | 4,227 | 248 | 37 |

**The round trip.** The socket "sends" a primer in repair mode, and gets a forged ACK whose timestamp echo is one round trip
old. Peers without timestamps seemed out of reach, since the option cannot be turned off again. But header prediction reads
a timestamp without asking whether it was negotiated, so an ACK that takes that path gives a sample all the same. This is a
quirk. If a kernel loses it, those peers get the plain column's timers, and `TestRoundTripIsPrimed` fails.

Two wrong guesses. One sample, the smoothed one, looked like enough. It also becomes the minimum, and RACK ignores a SACK
that comes faster than that: six segments took 492 ms, and 2,993 ms without timestamps. A flight now gets a second sample.
And the ACK that turns header prediction on worked half of the time, because the kernel compared its sequence number with
an unset field. It now acknowledges a byte, which always counts.

**The resend.** Priming still restarts the timer, which is the 100 ms between the first and third columns. Resending only the
flight's two ends left six segments at 422 ms without SACK, so we resend up to ten, as a new connection might send. Only a
flight whose ACK is overdue is resent. The hold loses nothing, and the kernel does not count fenced data as sent.

## Bulk transfers

The rate in the second after a move, freeze included, as a percentage of the second before. Downloads:

| path | | no move | plain | round trip | and window | and no overshoot (worst run) |
|---|---|---|---|---|---|---|
| 50 ms, 100 Mbit/s, 50 ms queue | CUBIC | 100 | 98 | 98 | 100 | 97 (87) |
| | BBR | 98 | 68 | 60 | 100 | 100 (99) |
| 80 ms, 50 Mbit/s, 20 ms queue | CUBIC | 100 | 85 | 84 | 91 | 96 (94) |
| | BBR | 103 | 63 | 43 | 95 | 98 (91) |
| 150 ms, 20 Mbit/s, 150 ms queue | CUBIC | 100 | 81 | 76 | 82 | 100 (100) |
| | BBR | 100 | 26 | 26 | 88 | 98 (96) |

Uploads kept 98 to 100 on every path (worst run 92), and 97 to 100 with a plain restore: the sender's state is on the client.
One CUBIC download in those fifteen fell short of 90. We did not trace it; a single loss near the end of the second would do that.

**The window** is primed with a larger primer, under Reno, which believes any ACK. On the first path that looked like the
whole answer. On the last, both algorithms went back into slow start with a full pipe, and retransmitted 680 and 535
segments in the next two seconds.

- For CUBIC, ten more forged ACKs trip HyStart, which sets the threshold. Our first attempt put the fast sample in the same
  round as the slow ones and did nothing. Real ACKs happened to trip it a moment later, so the benchmark looked right; a test
  that reads the threshold did not.
- BBR leaves startup only on delivery rate samples, and repaired segments give none. Starting it from its flight instead of
  its window only put the losses off, and scored 70. What works is a pacing limit at the source's estimate for eight round
  trips. It is the one thing that the agent must come back to undo. If the agent dies first, the flow stays at the rate it
  had, until its next move.

## Bulk transfers through a real fleet

The same measure, with fronts, agents, the library and `relay lab wan`. The second begins when the application yields.

    go test ./test/tcp -run '^$' -bench Bulk -benchtime 4x

Means of four moves, with the worst in brackets. The machine was far from quiet: its load average was 40 to 150.

| path | | download | upload |
|---|---|---|---|
| 50 ms, 100 Mbit/s, 50 ms queue | CUBIC | 100 (93) | 100 (100) |
| | BBR | 95 (91) | 98 (91) |
| 80 ms, 50 Mbit/s, 20 ms queue | CUBIC | 89 (79) | 100 (100) |
| | BBR | 92 (88) | 97 (86) |
| 150 ms, 20 Mbit/s, 150 ms queue | CUBIC | 108 (71) | 100 (100) |
| | BBR | 94 (91) | 100 (100) |

Downloads over the shallow queue are at the 90 that we aim for, not clear of it. Ten more moves each gave 92 (76) for CUBIC
and 90 (78) for BBR. A queue of 20 ms hides no more than 20 ms of freeze, and a connection with big queues yields twice,
once with its bucket and once alone. We have not traced it further, nor run a control with no move. That CUBIC scores 71 and
well over 100 on the last path shows how much of the spread is its own sawtooth.

On a quiet machine, at `29a2ad06098d`, eight moves each on the 80 ms path kept 93 (81) and 92 (85) in downloads under CUBIC and BBR,
and 101 (99) and 100 (99) in uploads. So the mean meets the aim, and single moves of a download can miss it.

## The clock

A reading hides its lowest bit, and the clock must never step back, so each move gains up to two ticks.
`go test ./internal/repair -run TenThousand -v` moves one busy connection 10,000 times over a 2 ms path:

| ticks | gain per move | round trip at the end | PAWS drops |
|---|---|---|---|
| milliseconds | 1.7 ms | 10 to 65 ms | 0 |
| microseconds | 0.03 to 0.05 ms | 4 to 23 ms | 0 |

The first estimate is high because each flight lives through several moves, and its sample includes all of their gains.
A connection that moves at most once per round trip sees one.

## In the bench, on long paths

`relay lab bench --connections 8000 --window 10s`, at `754e26f21de7` on a quiet machine. Stall of the connections that moved, in ms, with
the control in brackets.

| path | seed | p50 | p90 | p99 |
|---|---|---|---|---|
| `--rtt 80ms --jitter 10ms` | 1 | 10.7 (12.1) | 18.9 (16.9) | 34.9 (26.1) |
| | 2 | 7.1 (10.7) | 12.6 (13.6) | 28.2 (16.8) |
| `--rtt 150ms --loss 1%` | 3 | 11.7 (20.7) | 397 (380) | 727 (640) |
| | 4 | 12.1 (20.4) | 393 (387) | 719 (670) |
