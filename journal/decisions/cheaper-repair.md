# Fewer system calls in a move

An idle socket took 89 system calls to inspect, dump, discard, restore and activate. Figures are from
`go test ./server/internal/kernel/repair -run '^$' -bench 'Move/^0' -benchtime 30000x` under `perf stat`, three alternating runs on a busy
32-core machine. The socket has just had a message.

| | calls | CPU for a move, µs |
|---|---|---|
| before (e88e77d) | 89 | 60-66 |
| needless calls removed | 83 | 58-67 |
| and the listener's options | 50 | 41-46 |

## Options are read once for each listener

Reading 33 options, to learn that nearly all are at their defaults, was over half of a dump. The library knows whether an application ever
asked for the descriptor. If none did, the cargo says `untouched`, and the agent uses what it read from that worker's listener.

We took them from the listener, and not from the first such socket, so that nothing that the kernel set for one client can spread to others.
The price is that those settings, such as a reflected TOS, stay behind. An application that sets any option on each connection gains nothing.

## An ACK is provoked less often

A dump cannot see whether the fence dropped an ACK, so it assumed so if data had come in the last second. With a message a second, that is always.
The agent now says when the fence went up, and only data from 250 ms before that counts. The benchmark cannot show this, since its message is
always fresh. In its profile a provoked ACK is 8% of a move, and three in four should go at that rate of messages.

## Not built

| idea | its share of the profile | why not |
|---|---|---|
| make the target's sockets beforehand | 6% | It saves no CPU, and takes a tenth of a millisecond from a freeze of 24 sockets for each thread. It would need a pool of descriptors. |
| read a batch's state with `sock_diag` | 8% is all the reading that is left | It gives no sequence numbers, windows or clock, so most of the calls would remain. |
| leave idle sockets unprimed | 12% | Their first lost segment would wait a second: see [priming](priming.md). |
