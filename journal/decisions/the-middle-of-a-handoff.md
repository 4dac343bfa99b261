# The middle of a handoff: flat snapshots, one event, and a pool

**The problem.** The two agents spent about 220 µs on each connection that moved. A profile of a steady drain of 10,000 gave 78 to calls on the sockets, 38 to the two loops,
20 to encoding snapshots and tickets, 17 to scheduling, 6 to collection and 4 to growing the stacks of new goroutines. The rest was the transport and the workers' links, which have entries of their own.

**The method.** Each figure is `relay lab bench --floor=false --burst=false --connections 10000` on five shared cores, under `perf record -g`, with both agents' samples sorted by stack and divided by the connections that moved.
The host was busy, and totals swung by a quarter between runs of one build. So each change is judged by the stacks that it touches, scaled by calls that no change touched (`socket`, `bind`, `connect`, `fchown` and the inspection).
Each build had the changes above it, and was run twice, with `--busy 10 --rate 200 --size 400 --round 3s`.

| change | stacks | µs before | after | gain |
|---|---|--:|--:|--:|
| flat snapshots and tickets | encoding, sealing, validating | 17, 20 | 7, 9 | **10** |
| one action and one event for a handoff | both loops | 35, 36 | 37, 36 | **none** |
| one forged ACK, and raw calls on a socket that nobody shares | restoring | 35, 35 | 31, 31 | **4** |
| lasting goroutines | growing stacks | 3.1, 4.2 | 1.0, 0.7 | **3** |

With the streams and the link's batches, the agents' share as the bench counts it went from 222 µs to 158 on a calm host, in the old handoffs of about 90.
Handoffs of 33 give some of that back for a shorter freeze. In two pairs of runs of 6,000, with every process on the same five cores and the host stealing time from the old build's:

| | a move, µs | the agents, µs | freeze p50, p99, ms |
|---|---|---|---|
| before | 469; 429 | 279; 258 | 32, 79; 32, 72 |
| with batches, streams, lanes and these changes | 295; 342 | 187; 214 | 6.6, 19; 8.4, 27 |

## Flat snapshots

A snapshot was a protocol buffer of nine or more messages, inside another, inside the Prepare, and again inside the ticket. It is now a plain struct, and one function lists its fields for both writing and reading (`core/flat`).
`BenchmarkEncoding` gives 8.2 µs and 52 allocations for the nested form, with its conversion, and 1.1 µs and 3 for the flat one. What is left in a drain is mostly memory that is touched for the first time, and 1 µs for the ticket's seal.

A coder of our own for the old bytes would have needed no second form, and been about as fast. But it would have had to be kept for ever, with its tags and varints, and this way the old form goes with the upgrade that needs it.
The flat form begins with a zero, which no protocol buffer does, so a reader needs no version. A writer goes by the fleet's. That holds for tickets too, though they never leave the host: a fleet that goes back has an old agent open a new one's.

The cargo stays a protocol buffer. It has no nesting, and an agent must pass on fields that it does not know.

## One event

We expected 5 µs, and measured none. A step of the core was never dear. The loops' time is in what must be done for each socket anyway: its entry in the ledger, its place in a map, a `fchown`, and memory that is cold.
The change stays, because a handoff now has a fixed number of events, the source no longer sums its other handoffs for each answer, and a batch that is peeked at can be one event.

It made one check matter that had not. A target now looks whether all have answered after every batch, so a stray answer during the restore would have drawn a vote for nothing. The simulation cannot make one, so a test of the core does.
An agent used to stop between two sockets of a yield or an adoption by stopping between actions. The crash tests now have `amid-yield` and `amid-adopt` for that.

`BenchmarkDrain` empties a million from 63 workers, with a tick each 2 ms. The core takes 6 µs for each connection on the source and 9 on the target, collection included, and none of it grows with the gateway. It leaves out the holdings, which do.
The source's whole loop takes 14 µs, so **that one goroutine bounds a drain at about 70,000 connections a second.** Its parts are the core (5), the copy of the routes (3), the holdings (2) and asking the workers (2).

## Repair

The prototype gained 49 µs from "only the necessary calls". Most of that was checks, and the priming of a socket that leaves repair mode at once. We went through the 36 calls on the source and the 40 or so on the target, and found few that no test or promise needs.

- The primer's ACK announced the peer's largest window, so that the kernel would size its segments, and a second ACK then announced the real one. If nothing is queued and the real window holds two segments, that does both.
- The send buffer is set once if nothing is queued.
- Until a worker has it, nobody can hold a new socket's lock, so its options are set without telling the scheduler.

| not built | µs, estimated | why not |
|---|--:|---|
| forged ACKs in one `sendmmsg` | 0.5 | The other 8 are the route, the firewall's hooks and TCP, for each packet. The restore would have to stop halfway for all its sockets. |
| one eBPF call to forbid a handoff's binds | 0.5 | Storage on sockets has no batch call. Of its 3 µs, 2 are the allocation. |
| leaving out a repeated `getsockname`, `TCP_USER_TIMEOUT` or `SO_MEMINFO` | 3 | Each looks again at something that a worker can change meanwhile. And the first call on a cold socket is the dear one, whichever it is. |
| buffers that are used again | 3 | A snapshot lives until its verdict, in the core and in the transport. The 3 to 4 KB for each arrival cost page faults only until the first collection. |

There already was one wait for each handoff's segments to leave.

**The roofline** of this design is its calls: 31 µs on the source and 50 on the target, of which making, binding, connecting and priming a socket are 30. Only peek and birth go below that.
They fit in `socketOps.dump` and `Host.Restore`: a quiet socket's snapshot is the flat form with no queues, and the core never looks inside.

## The pool

A step of a handoff started a goroutine for each 16 sockets, and each had to grow its stack. The goroutines now last. One takes 32 sockets to dump or wake, or 16 to restore, which is the longest step of a freeze.

The prototype's lane is one thread from the yield to the verdict. Here the loop still decides between steps, since the ledger has one owner, and a worker that holds a lock must hold up nothing else.
Those hops are most of the 12 µs of scheduling that are left.

## Closing old sockets after the drain

This was not built. Ending an old socket costs the source's agent 5 µs, and its worker 6.5 to leave `epoll` and close. Neither is in the freeze, nor in the loop.

- The agent's part frees the tuple and makes the socket harmless. To put it off, the ledger would have to keep every socket that has left, across restarts, and keep its bucket from returning until it had gone.
- The worker's part is under 3% of a move, and is only put off. But the agent counts a worker's room as free from the verdict, so a worker would need a second count, a timer, and a rule for the next accept or adoption.

It becomes worth that once peek and birth have made a move cost 100 µs. A socket that is peeked at is never in repair mode, so its end has to be designed again then.
