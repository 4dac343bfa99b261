# 500 gateways on separate machines

**The question.** On one machine of 32 cores, [a sixth of 350 gateways empties in time, and a sixth of 500 does not](a-sixth-at-once.md).
There the CPU is full, and all namespaces share one kernel's locks. With the store on cores of its own, and 18 gateways to a kernel,
are 84 of 500 empty in 15 s, also while the store's leader and a front die? Does a zone leave in 60 s, and does a roll finish?

**The deadlines hold. Steering's delay, evenness and the roll's stall miss.** [The manual](../../docs/lab/scale.md) has the table.

## The fleet

55 virtual machines with 174 cores, on Linux 7.3: 28 of 4 cores with 18 gateways each, 10 of 2 with four fronts each, three stores of 4, eight routers of 2, five client machines of 2,
and a backbone of 4. There were 2^20 buckets. Every packet passed through a tunnel in user space, which took 14 to 23 cores, and 6 to 20 more were stolen. Clocks differed by up to 0.13 s.
The traffic is sized to that network: 125,000 checked subscribers, each with an update and a request every 20 s, and 120 busy clients. So most subscribers never meet their own freeze.

Build A is fa7e0b3e. Build B is later, and has both patches beside this entry. **Neither patch is applied.** One machine was taken from us, so runs 8 and 9 had 36 fronts.

| run | build | | empty after | clients |
|---|---|---|--:|---|
| 1 | A | 84 warned, a command each | 6.1 s | none lost |
| 2 | A | the same; the leader and a front die 1 s in | 7.7 s | none lost |
| 3 | A | a zone | 10.9 s | **spoilt** |
| 4 | A | a roll | 151 s | **no record:** we ended the clients early, and a file was left empty |
| 5, 6 | A, B | 84 lose power with no time to drain | | see below |
| 7 | B | 84 warned | 5.5 s | **spoilt** |
| 8 | B | a roll | 143 s | none lost |
| 9 | B | a zone | 9.0 s | none lost |

**Run 3.** Our script put three of the eight routers in the zone, and cut their power unwarned. The tunnels of the other five went from half a core to three quarters, and 46% of clients stalled,
moved or not, for up to 40 s. The next run then took the fleet down under them. [It has happened before](separate-machines-2.md). Run 9 left the routers on, so it is the easier test.

**Run 7.** Clients were 14 s late before the warning, and later 51 s. The backbone's machine was 75 to 94% busy, against about 35 in the good runs, and its own servers kept reconnecting to it.
We did not find why. Again the next run took the fleet down while clients waited, so the judge failed it, and it cannot say whether the drain lost any.

## The misses

| aim | seen | cause | tried |
|---|---|---|---|
| steering's p99 in a roll, 100 ms | 1.4 s; with 84 warned, 3.0 | The first front had heard after 0.23 and 0.14 s. In run 1 the late ones were the 16 on four machines with no idle CPU. A quarter of a front's CPU was `Telling.Look`, which scans every bucket each second while any gateway drains. Heartbeats were as much | [A cheaper scan](../patches/five-hundred-cheaper-scan.patch): 1.1 s in both, in single runs. It was too late for the fleet tests. Apply it first |
| none above 1.1 times the mean | 1.29 to 1.55 | With 250 connections each, chance alone gave 1.16 to 1.19 beforehand. By buckets it was 1.08 to 1.23. In run 2 sources passed over 1,645 targets, many for having lost the store, against 176 in run 1 | Nothing more |
| a roll's p99 stall, 200 ms | 687 ms over 160 s; the control, 158 over 20 s | 99% of freezes were under 100 ms. The worst second was near the end, when the last gateways had drained. The windows differ, and there was no control with boots. Not traced | |
| under 1 MB after a pause of 4 s | 5.5 MB in 12 s, against 1.9 at rest | 7 KB more for each daemon. Each takes a new lease and a new watch; we did not split it further | |
| 8 cores at rest | 9 to 10 | Agents 5, fronts 2.3, the store 2.3. One member spent 13% of its CPU on dialling TLS to the others. We think that etcd opens a connection for each lease renewal that it forwards | |
| an agent in 50 MB | 12 MB of its own at rest, and 45 after a roll; 45 MiB of maps | | |

An agent's profile in run 1 was flat: TLS handshakes were 13%, and its loop 6%. A source has 48 targets, so a handoff carried five connections. Agents spent about 6 ms for each connection,
but that is 30 ms for each handoff, with its handshake and its writes. In a roll, 29% was loading eBPF at boot, and 12% reading the gate's waiters after each change of members.

## When a sixth dies unwarned, the store is swamped

One run on one machine lost its store, and 70 GB of memory. Run 5 shows how that can be. Each failed gateway adds 16 successors, so with 84 all 416 read a census: 4 MB from the store, and over 100 MB of heap.
Those time out after 2 s and are asked for again. Agents went from 12 MB to a mean of 154, which is 64 GB in all, and a member of the store passed 1.3 GB. Nothing leaks: between the bursts they were back at 14.

With memory enough it ended. But all buckets had successors only after 40 to 50 s. The grace period, which is three times as long when so many are silent, ran out at 180 s.
The deaths then set off more censuses, and only 63 of 84 had been declared by 320 s. Clients of the other gateways had a p99 stall of 131 ms.

Fronts add to it. Each reads every front's list of the silent, up to eight times a second. With 84 drained gateways off past their grace period, a pause of the store was followed by 185 MB. We infer that those reads were the cause.

[We tried](../patches/five-hundred-giving-way.patch) backing off after a census that got no answer, by each gateway's place in line, and resting a front after large evidence.
**It was worse:** after 100 s, 15% of the buckets still had no successor, and three times a gateway found that it had been marked unheard. A successor's share probably waits while it backs off. The two halves were not run apart.
The cure is a census of only the failed gateways' buckets, which was not built.
