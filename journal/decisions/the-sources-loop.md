# The source's loop, and what grows with a gateway

**The problem.** A million connections in 11 s are 91,000 a second, and the best drain had moved 45,000. One goroutine owns the ledger, and an old profile gave it 24 µs for each connection, so it was the suspect.
The aims were 3 µs of serial work on either side, and 150,000 quiet moves a second. **Both are missed.** The loop went from 11.4 µs to about 8, or 6 in large handoffs, and was never the first limit. That was work which grows with the gateway, and is done while it drains.

**The method.** `BenchmarkDrain` is the core alone, with a million connections in 32,768 buckets, at 90,000 a second. It now also lists the holdings and asks for receipts, which it had left out, and which were nearly half of its time.
The whole agent was sampled with `perf record -g` under `relay lab bench --load idle`, and its samples were divided by the connections that moved. A stack that has `loop.run` in it is serial work.

## What grew

One run of 500,000 on five cores was hopelessly overloaded, and the most useful. The source's agent took 190 µs for a move, 100 of them collecting. It allocated 1.4 GB, and **the handoffs were about a sixth of that.**

| | garbage, MB | |
|---|--:|---|
| the kernel's list of sockets, for a drain that has a deadline | 470 | 5 µs of processor for each socket |
| the holdings, for each write to the store | 250 | lists that grew by `append`. The loop paid, since whoever allocates must help to mark |
| the traffic of each bucket, and the sweep of held packets | 160 | left as they are: 5 MB a second |

That drain also took an inventory, which looked at every connection in the loop. With a million it took half a second, and every handoff that was under way stayed frozen.

## Each change alone

Each row has those above it. They are single runs or pairs, on five cores of a busy host, so a difference of 0.3 µs is at the edge of what shows.

| `BenchmarkDrain` | source, µs | target | bytes for a connection | a collection, ms | an inventory, ms |
|---|---|---|--:|---|---|
| before | 5.3, 5.1 | 4.5, 4.3 | 583 | 436, 373 | 577, 465 |
| one object for a connection, not three | 4.7, 4.7 | 4.1, 4.1 | **495** | **176, 191** | 264, 268 |
| a receipt's record is found by its ID | **3.7** | 4.3 | | | |
| the holdings are sized first, and read two cache lines of a bucket | **3.1** | 3.8 | | | |
| an inventory looks only in buckets that may have an obstacle | 3.1 | 3.8 | | | **3** |
| loans are searched from the last that was found; a flow is hashed three times, not five | 3.2, 2.9 | 3.6, 3.4 | | | |
| a commit looks its sockets up before it forgets them | **2.6, 2.6** | 3.4, 3.5 | | | |

- A group now lives inside its first entry, with room for one member, and the entry's pointers lie together. A handshake's entry grew from 416 bytes to 448 for that.
- The records were new, and nobody had timed them. Each statement of a target's went through all of them for each of its findings, so the cost rose with the square of the rate.
- The last row is a loop that does nothing with what it finds. Deleting from a map of a million misses the cache two or three times, and in a short loop those misses overlap. The same trick on the entries, before the offer, gained nothing.

None of these changes what the core does. The simulation's schedules gave the same actions, holdings and inventories before and after, by a sum over 306,537 steps.

| outside the core, by its own stacks | gain | cost |
|---|---|---|
| the verdicts of sockets in place are sent from the pool, as other frozen sockets' were | 0.4 µs of the source's loop | the same work elsewhere |
| an arriving socket gets its owner, and the gate its note of SACK, in the restore | 1.5 µs of the target's loop | likewise |
| a socket's attributes are read in place | 420 of the list's 940 bytes for each socket, and 3.3 µs became 2.4 | |
| the list is read through one buffer | the other 520, and 2.4 µs became 2.0 | 50 lines that package `nl` had for us |
| four threads may read sockets in place at once | one lock no longer has every socket twice, for 4 µs. That was a second serial limit, which nobody had counted. Not timed alone | 45 KB |
| a Prepare is encoded in a buffer that is used again | 450 bytes for each connection, by the profile before | |
| the heap's bound does not fall with the ledger | not timed alone | see below |

## The collector

A smaller ledger alone gains nothing. The heap may grow by a share of what is live, so half the ledger is collected twice as often. What counts is the garbage for each move, the time to mark a byte, and the room.

| option | verdict |
|---|---|
| A ledger with no pointers | A flow has two, inside `netip.Addr`, and every file of the core holds entries by pointer. Not built. One object in place of three halved the time to mark, with no change to the logic. |
| A map of sockets with no pointers | With that map removed altogether, a collection took 186 ms for 193. The cost is in reaching each entry. |
| Rare fields behind a pointer | 170 bytes of 448. Every accepted connection writes some of them once, so they would need freeing. Not built. |
| [Five times the room](../patches/an-agent-that-seldom-collects.patch) | Every full gateway pays for it. |
| **Keep the bound that the heap had in the last minute** | As the ledger empties, its memory becomes room. By the arithmetic, that is a third of the marking. |

We expected the last to leave the peak as it was. **It rose by 7%,** though the ledger is smaller. Entries leave in the order of their buckets, so their spans stay in use until near the end, and other sizes cannot have that room.

## On 32 cores

`relay lab bench --load idle --connections 300000 --round 8s --window 8s --notice 6s`, three runs of each in turn, both under `perf`.

| µs for a connection | `178e3eab` | with all but the one buffer, the four readers and the reused Prepare |
|---|---|---|
| the source's loop | 12.6, 11.4, 10.8 | 8.3, 8.8, 8.8 |
| a target's loop | 18.4, 15.2, 14.5 | 10.8, 11.7, 11.6 |
| the source's collector | 19.1, 15.5, 12.5 | 6.4, 6.4, 6.9 |
| the source's agent | 63, 53, 50 | 39, 39, 41 |
| the targets' agents | 125, 96, 94 | 94, 97, 96 |
| a move | 255, 204, 199 | 189, 193, 194 |
| moved in the notice | 252,410; 299,689; all | all, in 5.2, 5.4 and 5.4 s |
| a freeze's p50, ms | 26, 18, 17 | 13, 14, 15 |
| the source's agent at its peak, MB | 450, 452, 455 | 494, 478, 483 |

The store and the fronts take 3 µs together. A front reads its whole table at a barrier, which did not show in a profile.

## The limit of each side

Those drains were held back by their pace. So we [forced every lane open](../patches/every-lane-open.patch), with all the changes, and moved 240,000 on 5 s of notice.

| | handoffs of 59, 32 at once | of 247, 16 at once |
|---|---|---|
| moved in a second | 72,000; 76,000; and one run that we stopped after 70 s, with 20 s stolen | 85,000; 91,000; 95,000 |
| the source's loop, µs | 8.1, 7.8 | 6.6, 6.2, 5.8 |
| the share of its time that it was busy | 56% | 53% |
| a target's loop, µs | 10.8, 10.0 | 8.5, 8.1, 7.7 |
| the source's agent, µs | 34, 33 | 29, 26, 25 |
| the targets' agents; their workers | 92, 88; 55, 53 | 88, 80, 77; 49, 44, 43 |
| a move | 182, 177 | 173, 160, 156 |
| a freeze's p50 and p99, ms | 19, 45; 18, 40 | 37, 78; 34, 73; 33, 73 |

| alone, by its serial work | in small handoffs | in large ones |
|---|--:|--:|
| a source could give, in a second | 125,000 | 160,000 |
| each target could take | 95,000 | 125,000 |

Those are the inverses of the loops' times, and no run reached them. The prototype's 34 to 38 µs were all of a move's work on both sides, and these agents take over 100.

## What stands in the way

**Of 150,000 a second: the targets' processors.** Their agents and workers take 120 to 145 µs for a connection, which at that rate is 18 cores or more, and the gateways have 19 for everything.
We expected to find a lock, since a target's agent takes 50 µs on five cores of one machine and 80 on 32 of another. There is none: spinning is 0.3 µs, and most parts are slower by a half or more.
Of its 79 µs outside the loop, the forged segments take 27, nearly all for the birth, the `accept` 7, waking the socket 9, and decoding and the ticket 7. Two thirds are in the kernel.

**Of 3 µs: nothing large.** These are the source's 7.4 µs on five cores, in handoffs of 60.

| | µs | |
|---|--:|---|
| the core's steps | 3.2 | the commit 1.0, choosing and borrowing 1.2. Mostly an entry's seven cache lines, which are cold |
| the agent's own record of each loan, and the Yield | 1.3 | four uses of one map, and 300 bytes |
| the copy of the routes | 0.9 | eight writes for a handoff, half of the time in `gob`. Another form would need a second reader for the upgrade |
| ticks, the holdings and the drain's questions | 0.8 | |
| replaying held packets, metrics, the mailbox and the rest | 1.2 | |

A third of that is for the handoff and not for the connection. The rest would have to leave the loop, by sharding the ledger by bucket. That was not built: a worker's room, the budgets of loans and routes, and the order of the gate's writes are all shared, and the loop is idle for nearly half of the fastest drain that we can run.

**Of a million: the collector, still.** A move leaves about 3 KB of garbage on the source, in some twenty lists, of which none has a sixth, and a collection of a million entries takes a core-second or two.
A drain with a deadline also has the kernel list every socket, for 2 µs each, though one that is already short of time has no use for the answer.
