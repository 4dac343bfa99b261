# 60,000 on separate machines, and an hour's run

**The questions.** [The first such fleet](separate-machines.md) had one router of our own and 5,500 connections, and its scripts were thrown away.
Does a full gateway drain on machines of its own, behind stock routers? And does anything grow, if a fleet is rolled and broken for an hour?

## The fleet

Virtual machines on Linux 7.3 and AMD EPYC: 5 gateways of 8 cores and 8 workers, 4 fronts of 2 cores, 4 routers of 2 (later 8), 3 stores of 1, 4 client machines of 4,
and a backbone of 4. Routers ran BIRD 2.0.12, and fronts `deploy/bird/bird.conf`. The MTU was 1500, and half of the clients used IPv6. [The scripts](../../docs/lab/machines.md) are kept.

Each machine's packets passed through a tunnel in user space, so **the traffic is sized to that network, and is 2% of Tidewater's bytes.** Each of 66,800 subscribers
(TCP, TLS and WebSocket in thirds) got two updates of 200 bytes and one reply every 10 s. There were 80 busy clients, which send every 10 ms, and 100 new connections
a second: 29,900 checked deliveries a second in all. The machines' hosts were shared, and their speeds varied. There was no capture, so none of this tests for a second sender.

Each client machine has its own topics and publishers. So every delay is on one clock, and the scripts need no way to command each other: each follows a timetable.

## Draining 60,000

gw1 lost its link as soon as `relay drain` exited 0, and then its machine was destroyed. No connection was lost, no delivery was wrong, no client logged in again, and
no handoff aborted. Stalls are p50, p99 and the maximum in ms, over 30 s, with the path's 2 ms or so left in. The 30 s before are the control.

| build | routers | moved | drain | moved: stall | control | 6,000 unmoved: stall | control | worst busy client (control) |
|---|---:|---:|---:|---|---|---|---|---|
| e42b3be | 4 | 60,962 | 5.7 s | 12, **36**, 94 | 22, 64, 101 | 10, 27, 52 | 10, 19, 45 | 53 (73) |
| e42b3be | 4 | 60,959 | 5.4 s | 13, **37**, 100 | 14, 33, 53 | 11, 34, 99 | 11, 24, 32 | 97 (45) |
| e42b3be | 4 | 60,979 | 3.1 s | 11, **46**, 91 | 11, 26, 42 | 11, 46, 85 | 10, 20, 26 | 63 (32) |
| d548d62 | 8 | 60,980 | 1.6 s | 15, **34**, 58 | 15, 35, 69 | 15, 33, 47 | 13, 32, 68 | 54 (68) |
| d548d62 | 8 | 60,971 | 1.7 s | 15, **47**, 95 | 20, 63, 128 | 14, 48, 86 | 14, 42, 62 | 75 (107) |
| d548d62 | 8 | 60,959 | 1.6 s | 14, **54**, 104 | 17, 60, 138 | 13, 51, 103 | 14, 44, 72 | 90 (93) |

At this rate most subscribers never meet their own freeze, so the last column says most about it. The control is often the worse, since one gateway's tunnel then carries nearly everything.
No worker had more than 7,840 descriptors in the run in which we counted.

**A first try never started.** Its clients all sent a PING at once, to learn where they were. gw1's tunnel dropped 286,000 packets, and the last answer took 31 s. That census is now paced.

## Rolling it

`relay roll --reboots --within 20s` through 5 gateways and 4 fronts, each of which lost power for 5 s in its turn. A roll that a fault stopped was run again, and all finished.

| run | build | faults | lost | unexplained |
|---|---|---|---:|---:|
| 1 | e42b3be | none: one roll of 121 s | 0 | 0 |
| 2 | e42b3be | power: 3 sources and 2 targets in mid-drain, a front, one of 4 routers, all stores | 40,873 | **16, and 32 that the judge rejected** |
| 3 | a9e4d8f | the same plan and seed, with 8 routers. It met 2 sources and 2 targets | 23,869 | 0 |
| 4 | a9e4d8f | nine partitions, and a router's power | 0 | 0 |
| 5 | d548d62 | power: 3 targets (two at once), 2 sources and a router; among them, five partitions | 57,130 | 0 |

No run had a wrong, repeated or skipped delivery, or an extra login. In run 1 the moved stalled 23, 72 and 113 ms over 220 s, against 11, 32 and 51 in a control of 30 s.

**Every loss** in runs 3 and 5, and 40,825 in run 2, was a reset of a socket on a gateway's own list at its power loss. Resets began as it booted again, after 68 s
when it stayed off, and once after 30 s, when the stores were cut off too. Most clients were told at their next retransmission. The slowest took 344 s, in run 2, which fits a client whose tries each met a later fault. We did not trace it.

**Run 2 was bad, and we blame the test.** Its 48 others were busy clients that closed their own connections, because their send buffers had filled. 32 were on the lists.
The other 16 gave up while a router was off. The routers' machines were at 90% of their CPU with all four up. With three, BFD gave up sound sessions, and clients all over the fleet
stalled for up to 14 s. With eight routers the same fault cost 1.7 s. Busy clients now have room to wait. The traffic was not changed.

The judge also gained a rule after run 2: a list excuses no connection that got something in a later round. That wrongly rejected one visitor of run 3, which was on its list
as half-open, since the client counts a failed handshake as a delivery. We mended that, and judged the same records again.

In run 3, a router's *return* stalled clients for 3.8 s. Our script had it forward before IPv6 had checked its link-local address. Without that check it cost 0.4 s in run 4.

Run 4's partitions were: the gateways in two halves, both ways and one way; a gateway for 15 s, and another for 45 s; a front; one store; all stores; a front and a gateway
together; and all gateways for 12 s. Clients waited out TCP's backoff: p99 was 56 s, and the worst 114 s. Those silent for 40 s opened a second connection, and the first came through as well.

## An hour

A second fleet at e42b3be: 4 gateways of 2 cores, 2 fronts, 2 routers and 3 stores. It had 8,000 subscribers, 40 new connections a second, and 500 clients that
streamed through `relay-proxy`. In 60 minutes it took 57 faults (power, cuts, kills and pauses), and 151 rolls moved connections 1.82 million times. Eleven rolls
met a fault and left a host for the next. gw1, gw2, front1 and store1 were never restarted, since that would hide a leak. These are medians of samples 20 s apart.

| minutes | 0-10 | 10-20 | 30-40 | 50-60 | empty, at 65 |
|---|---:|---:|---:|---:|---:|
| gw1's agent: RSS, MiB | 78 | 80 | 81 | 82 | 71 |
| its next collection, MiB | 110 | 110 | 110 | 110 | 105 |
| its descriptors; goroutines | 56; 97 | 56; 97 | 56; 97 | 56; 97 | 55; 94 |
| a worker: RSS, MiB; descriptors | 33; 1,032 | 33; 1,351 | 34; 1,340 | 34; 1,344 | 25; 27 |
| `relay-proxy`: RSS, MiB; goroutines | 21; 21 | 22; 21 | 22; 21 | 22; 21 | 22; 21 |
| map `flows`; `traffic` | 329; 150 | 422; 110 | 366; 123 | 425; 127 | 0; 0 |
| map `last_acks`; `copied_flows` | 1,240; 930 | 4,217; 4,288 | 10,147; 7,164 | 15,611; 11,909 | 16,170; 11,909 |
| gw1's unreclaimable slab, MiB | 37 | 38 | 38 | 39 | 37 |
| front1: RSS, MiB; descriptors; goroutines | 30; 24; 61 | 31; 25; 62 | 31; 24; 61 | 31; 24; 61 | 31; 23; 58 |
| store1: RSS, MiB; descriptors; goroutines | 50; 62; 142 | 58; 61; 146 | 57; 62; 137 | 58; 62; 137 | 58; 59; 132 |
| its keys; KiB in use; KiB in the file | 100; 616; 900 | 94; 680; 956 | 103; 752; 956 | 94; 772; 1,072 | 49; 172; 1,072 |

We found no leak. Three things did rise:

- `last_acks` and `copied_flows` keep old entries until they are full, at 16,384, and then evict them. Their memory is all allocated at the start.
- The agent's RSS rose by about 0.5 MiB in ten minutes, while its live heap did not, and fell below its first figure once the gateway was empty. The store's file grew by 172 KiB.
  An hour cannot rule out a leak of that size.
- Tidewater's backbone went from 137 to 297 MiB, ever more slowly, and had not stopped. It has the example's log and its auth service, which remembers up to 262,000 logins and had served about 171,000. We [took it apart later](../bugs/U8-the-backbones-memory.md).

Of 20 million deliveries none was wrong. 19,434 connections were reset, all on the lists of eight power losses. **The judge failed this run** for nine busy clients, which gave
up as in run 2, since it began before they had room. Each was on the list of a gateway that had lost power within the last 7 s. The proxy's clients got 1.5 million numbers with no gap. 1,049 of
their streams timed out, in eight groups, one after each of those power losses.
