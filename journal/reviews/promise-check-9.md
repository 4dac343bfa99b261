# The ninth repeat of the promise check

Someone who wrote none of Relay held cd2a13e, which has the fix for W42, to [the list of promises](../../docs/reference/promise-list.md). Each run was made once, on a seed drawn at random.
They overlapped, and chaos and a simulation shared the 32 cores for the first 13 minutes. **The host was far too busy for most timings.**
The last whole run was added for that reason, and does not replace the first.

| program | seed | load average | held | connections | changes of sender |
|---|---|---|---|---:|---:|
| the list's checker | 919939367 | 55 to 495 | 26 of 31; 3 rounds left some 200 ms unjudged | 66,384 | 15,128 |
| the audit | 330467282 | 55 to 495 | 98 of 105; 8 of those left the 200 ms unjudged | 457,727 | 417,097 |
| 9 of the checker's rounds | 213771915 | 225 to 430 | 7 of 9 | 21,279 | 2,753 |
| the same 9 | 733885071 | 125 to 240 | 9 of 9 | 22,413 | 2,763 |
| the list's checker | 727237972 | 60 to 320 | 31 of 31 | 67,406 | 14,760 |

In that last run the p99 stall of the moved was 83 to 182 ms. Of the 130 reproductions of the first 83 bugs, 129 held, and so did the 11 older ones.

No run saw a wrong or lost byte, a second sender, a connection that broke with no death, or a wrong "can be powered off". No round with a death missed anything about it.

## Relay's faults

- **New, [H13b](../bugs/H13-naming-a-stopped-worker.md#h13b-not-while-a-handoff-is-open)** (P25, P95). In one `paused-worker` of four, a failed drain's error named only the healthy process. Its progress named the stopped one.
- **W18b** (P37), in `agents`. A connection moved 9.4 s after `rebalance` had exited 0. The agent's log names that client's unfinished TLS handshake.
- **S16b** (P97). The drain in `flood-holds-back` took 18.5 s. That in `flood-forgets` took 38.6 s, aborted 243 handoffs and passed over two healthy targets; that this is S16b and X16b is inferred. Both rounds count as held.

## The checks' own faults

- **The checker's clients were starved** in `commands` (P4), `no-daemons` (P10) and twice in `one-way` (P12). It blamed Relay for 301 waits, of up to 15.5 s. On the wire, during each of those, the gateway acknowledged every segment within 48 ms and answered within 0.81 s. The clients had not sent.
- **`workers`** (P23), [as before](promise-check-6-review.md). The checker left two workers stopped for 14.6 s while it listed sockets. 60 new clients waited, and were answered within 0.2 s of the kill. That they were queued for those workers is inferred.
- **`agents`** (P51). A drain exited 0, and the checker had none of its output on either stream. It took about 6 s to notice the end, and gives up on a command's pipes after 2. That the output was lost so is inferred.
- **One reproduction of S8** failed in its own set-up: its client could not bind a fixed port, probably because one of its own 100 connections had drawn that. The attack was refused all 96 times. It was not run again.

## Probably the host's faults

All seven of the audit's misses were of the 200 ms, at a load of about 400. They stand as failed (X16).

| round | p99 of the moved, the rest and the control, in ms |
|---|---|
| `fleet-roll`, `roll`, `slow-handshakes` | 860, 452, 60; 416, 376, 35; 235, 229, 24 |
| `restarts`, `front-drains`, `front-drains-bgp`, `front-drains-vrrp` | the rest had 483, 300, 356 and 290; the control 127, 32, 41 and 123 |

In six, nearly every late delivery was due in a burst, and the audit's own timer was 79 to 375 ms late.
**`front-drains-vrrp` was not traced.** Its late deliveries were due outside a burst, about a second after a drained front's drain had ended and while it was being powered off. They waited 518 ms at most.
Keepalived logged no election then, and the round's other such power cuts in that span show next to none. The record cannot rule out that packets still went to that front.


## Afterwards, on a quiet host

These were run by somebody who had written a fix, on the same product code. They do not replace the runs above.

The audit's seven rounds ran once more with the same seed, at a load of 15, to tell the host's share from Relay's. All held, with a p99 of 8 to 36 ms; `front-drains-vrrp` had 20. So did the three reproductions of S8.

## Simulation and chaos

| run | commit | outcome |
|---|---|---|
| a million fresh schedules, and 700,000 of the four special kinds | 0fafa32 | one failed, which is [W42](../bugs/W42-an-old-packet-extends-a-lease.md) |
| as many again, also fresh | cd2a13e | all passed |
| 1,000 faults, seeds 3207654 to 3207663, at a load of about 400 | cd2a13e | five of ten runs broke `short-stall`, with 200 to 349 ms. Every other promise was kept in all, by the judge that allowed a death only 10 s |
| 1,000 more, seeds 2774997 to 2775006, with little beside them | the same product code | eight of ten passed. One had a p99 of 211 ms, and one [reset a client in its handshake](../bugs/chaos-2774997.md) |

The 211 ms (seed 2774999) came in the first seconds, as ten labs began at once, with no abort. It was not traced. 24 short runs with no faults, from that seed on, had 26 to 60 ms.

H12e and H12f can each still fail a simulation. Each did so once in 100,000 schedules of `TestSkippedGateways`.
