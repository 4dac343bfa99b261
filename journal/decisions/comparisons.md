# What a drain is compared with

docs/bench.md says what each method does. This says why it is measured that way.

- **A fresh lab for each method**, not windows of one. A drain ends in a power cut, and `drop` needs other programs. The seed
  gives each the same traffic, and each has its own control, so a change in the machine shows.
- **Build tags, not flags.** A flag that makes an agent lose packets is one that somebody will set. The shipped code has one
  constant and one empty function for `drop`.
- **Clients close their own connections.** To have the server close them, and the new ones land elsewhere, the buckets would
  have to move without their connections, which Relay has no way to do. So reconnecting is measured at its best.
- **The plots are a program of their own.** gonum's fonts make it 11 MB, which every agent would have carried.

## A first run

`make compare BENCH='--connections 4000 --round 5s'`, once, on 32 cores at a load average of 50 to 120 from other work. It
shows shapes, and is no figure to quote. The floor was 0.03 s.

| | relay | drop | reconnect | paced |
|---|---|---|---|---|
| time, s | 1.09 | 0.75 | 0.9 | 8 |
| stall p99, ms (control) | 49 (41) | 44 (15) | 902 (14) | 18 (12) |
| stall p99.9, ms | 62 | 213 | 903 | 24 |
| over 200 ms | 0 | 30 | 4,000 | 0 |
| logins | 0 | 0 | 4,000 | 4,000 |
| messages missed | 0 | 0 | 5,965 | 30 |
| extra CPU, s | 5.6 | 3.9 | 5.2 | 15 |

- `drop` hides below p99 at this rate. Only a client that sends during its own freeze is hurt, so the plot goes on to the maximum.
- **A paced reconnect had a shorter stall than Relay.** With no delay on the path and an auth service that does nothing, a
  handshake and a login take 8 ms. It pays in time, logins and missed messages, and on a real path in two to four round trips.

## Wrong guesses

- I counted `TCPTimeouts` to show `drop`'s cost, and got 0 beside 31 connections over 200 ms. The kernel's first timer is a loss
  probe. The sum of the two matches: 30 and 30 above. A target of "no timeouts" that left probes out would have been met by `drop`.
- The floor first gave each core a fixed share of the sockets, and so timed the busiest core: 0.22 s for 4,000. The cores now
  take from one queue. The machine's load changed between those runs too.

## Unexplained

One run of `--connections 200000 --rate 200 --window 20s`, with the machine full (load average 260, control p99 340 ms), moved
everything in 39 s and lost nothing. But the median stall was 38 s, for moved and unmoved alike, so the feed all but stopped for
the whole drain. Tidewater's backbone, which then serves 108 workers and breaks a link after 2 s, is a suspect; that is a guess. The
same 108 workers with 4,000 connections had a p99 of 15 ms.
