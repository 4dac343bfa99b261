# The bench's workload

Later versions are measured against this bench, so it has to see a short freeze, check every byte, and leave the machine
enough slack that the control is not the story. docs/bench.md says what it does; this says why.

## Choices

- **No shared state.** A payload is its number and a seeded slice of seeded noise, and a due time is a function of that
  number. A client finds a wrong, missing or repeated message with one comparison. A send time inside the message would
  have been simpler, but it hides a late publisher, and cannot tell that the last message never came.
- **Rounds that repeat exactly.** With random arrivals the control and the drain would meet different traffic, and a
  worst-case statistic is sensitive to that. Sizes are the same quantiles on every topic, so the load does not depend on the seed.
- **The burst starts before the window**, because a drain may take only half a second.
- **Publishers avoid the source.** Otherwise one frozen publisher would delay a whole topic, moved and unmoved alike.
- **Placement by draining the others.** Dialling until enough clients land on `gw1` would take four times the logins, and
  crowd them into a quarter of the buckets.
- **A goroutine for each connection**, not our own epoll loop, so that stock `crypto/tls` is the client.

## How much traffic

All runs had 60,000 connections and about 6,000 bystanders, plain TCP, seed 1, on 32 cores **that other builds and tests were
using too**: "other" is the machine's mean use in the control, less the gateways' and the clients'. About one core of it is
the backbone. So these figures rank the mixes, and are no baseline. The first two rows ran on loopback, before there was a lab.

| mean update | burst | deliveries/s, mean | other, cores | control p99, ms | drain p99, ms |
|---|---|---|---|---|---|
| 1,000 B | 3x, on top of 2 KB/s | 243,000 | 3.1, 3.4 | 238, 417 | no drain |
| 2,000 B | the same | 126,000 | 0.6 | 61 | no drain |
| 2,000 B | the same, in the lab | 122,000 | 2.6, 7.6 | 185, 470 | 367, 1,680 |
| **2,000 B** | **3x, within a mean of 2 KB/s** | 81,000 | 3.5, 9.5, 10.8 | 88, 148, 112 | 205, 504, 192 |
| 3,000 B | the same | 54,000 | 7.0 | 51 | 103 |

The cost is per message: some 150 µs of CPU for a delivery in the lab, client and both kernels included. The first mix was a
guess from 35 µs, and was far out. The third row's control was at or over the limit with no handoff at all, so it could not
judge a drain. The fourth is the default: it is what "2 KB/s on average, with bursts" says, and its control is under the limit.
Two of its three drains still missed 200 ms on the busy machine (the 504 ms run also had the clients at nice -10, which showed
no benefit). The last row passes easily, but lightening the load until the drain passes would prove little, and fewer messages
are less likely to meet a freeze. It remains as `--size 3000`. Every run in the table had no wrong byte, reset or extra login.

The windows were first 10 s. The drain took 7 s and the power cut 2 s more, so its window grew to 20 s beside a shorter
control; that is so for every lab run above but the 192 ms one. The default now allows for 4,000 handoffs a second.

Most of the clients' own CPU goes on waking threads, not on checking (4% of their profile). One thread in each process
instead of four cut it from 7.0 to 5.1 cores, but raised the median stall from 12 to 17 ms, so they keep four.

## What it found

With `--connections 600 --churn 150/s --capture --rtt 80ms --round 4s --window 4s`, 7 and 13 connections (seeds 1 and 2) got
a reset from the target. Those that were looked at had moved in LAST_ACK. The target sent the FIN again, and an ACK, as it
activated. The held ACK then closed the socket, so the client's answer, a round trip later, found none. The client was in
TIME_WAIT and its application saw nothing: only the capture shows it. The rule stands, because the handoff caused the reset.

## Publishers are off the WAN

At `--rtt 80ms` some runs gave a p99 about one round trip above the control, for moved and unmoved connections alike. So a
whole topic was late, at its source. My guess was a publisher's window, decayed in the quiet and too small for the burst.

It was BBR, the default on this kernel. Every 10 s it cuts a busy sender's window to four segments for 200 ms and a round
trip, to measure the path (PROBE_RTT). The publishers start 3 s before the control, so that tends to fall as the second
window opens, in the burst. A publisher then sends over 100 KB/s, and four segments in 80 ms are 70 KB/s.

The evidence is three runs with 1,000 connections and the 133 topics of an 8,000-connection run, with `ss -ti` on the
publishers about every 45 ms. In two of them the drain was left out, so that **nothing moved**.

| path, seed | drain | control p99 | second window's p99 | samples with `cwnd:4` | of those, in PROBE_RTT |
|---|---|---|---|---|---|
| 80 ms, jitter 10 ms, 4 | none | 22 | **189** | 16 | 16 |
| 150 ms, 1% loss, 6 | none | 642 | 629 | 30 | 30 |
| 150 ms, 1% loss, 6 | yes | 743 | 646 | 30 | 30 |

In the first, two publishers sat at `cwnd:4` from 0 to 0.15 s and from 0.4 to 0.6 s into the second window, with up to
13 KB unsent, and the timeline's peaks of 205 and 121 ms are at 0.3 and 0.8 s. No publisher retransmitted in any run. With loss
the probes were there too, with up to 28 KB unsent. A p50 of 165 ms had been seen once on that path, and these runs did not
repeat it. I take it for the same thing: each publisher has a fifth of the topics, so whether a probe shows in p99, in p50 or
not at all depends on which are due just then.

**The change.** Publishers now have no emulated path. An update therefore crosses the WAN once, and is allowed half of the
round trip and half of the jitter (`History.oneWay`), which is exactly what the emulator may add one way. Replies keep the
whole allowance, and a publisher's own get none. To check that this is as strict:

- No limit, seed, due time or size changed, nor anything on the subscribers' path, where all the handoffs are.
- Publishers never moved, so their path carried nothing that a handoff does.
- An update's unused allowance for jitter, in which a delay could hide, is half what it was.
- The control loses the same noise, so "within 25 ms of the control" can no longer be met by a probe that falls in the control.

Afterwards, with 8,000 connections, on a machine that others kept at a load average of about 80. Stall is of the moved, in ms:

| path, seed | p50 (control) | p90 (control) | p99 (control) |
|---|---|---|---|
| 80 ms, jitter 10 ms, 4 | 14 (18) | 25 (41) | 37 (71) |
| 150 ms, 1% loss, 6 | 28 (28) | 404 (377) | 785 (675) |

The same two runs at a load average of 145 to 175 measured the machine: p50 was 950 ms for moved and unmoved alike, and the
first one's control was itself over 200 ms. Of six runs with 1,000 connections at such loads, none had the unmoved a round trip
behind their control at p50, nor at p99 without loss. In one, at 80 ms, the moved had a p99 of 85 ms against 45.

It also ended the wait for publishers to dial until they miss `gw1`, which took 24 s to a minute over the WAN.

## Limits

- `seq` is compared between `PUBBED` and `MSG` only on a client's own topic. On the others it must rise.
