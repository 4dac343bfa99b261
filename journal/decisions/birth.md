# Birth: the kernel makes the target's socket

**The problem.** Making a socket was the largest part of a target's work: `socket`, `bind`, `connect`, some twenty options, a primer, and one to three forged ACKs. It took 34 of the agent's 89 µs on five cores, and 55 of 150 on 32.
From Linux 6.9, `bpf_sk_assign_tcp_reqsk` has a listener take any ACK for a SYN cookie, so one forged ACK can do most of that.

**The method.** `relay lab bench --floor=false --burst=false --connections 6000 --buckets 1024 --busy 10 --round 3s --window 4s` on five cores under `perf record -g`, less the control, one run of each build.
Totals swing by a tenth between runs, so each step is judged by the stacks that it touches.

## What each step gained

| step, with those above it | making a socket, µs | waking it | the target's agent |
|---|--:|--:|--:|
| repair | 34 | 6.2 | 89 |
| birth, with a call for each socket to forbid its binds | 29 | 6.3 | 79 |
| the congestion window and that ban are given at birth; a resting socket wakes in half the calls | 20; 21 | 6.9; 5.0 | 77; 74 |

The last row has two runs, and shows no sure gain in waking. On 32 quiet cores with 60,000, three seeds in turn, birth took the targets' agents from 174, 144 and 151 µs to 110, 107 and 106, and a drain from 4.2, 2.9 and 3.4 s to 3.0, 2.7 and 2.7.
A pair of the edge's took 58 µs to make, and takes 44.

**The first step gained far less than the prototype's 38 µs,** and we had guessed wrong about why it might. Nearly all sockets were quiet, but 57% of them were not born. The host's default is BBR, whose window grows to about 37 segments on a connection that sends almost nothing,
and a window over 16 was primed by repair. With CUBIC it stays at 10, and we would not have seen this.

| to give a born socket its window | µs a socket | |
|---|--:|---|
| repair it | about 35 | |
| birth, then a primer and one ACK | 28, estimated | it must know the segment size before the socket exists |
| drop the window, as RFC 7661 might allow | 20 | a download would lose two round trips that it has today |
| **`TCP_BPF_IW` from the cgroup's program, which reads it from the ACK** | 20 | chosen. The agent reads the window back, and if no program has set it, repairs such sockets from then on |

## It is born in repair mode

A listener may be put in repair mode before it listens, and its sockets inherit that. So a socket is dormant from its first moment, even in the accept queue of an agent that dies, and everything after its making is as it was: the ticket, the verdicts, the recovery.
The core and the simulation cannot tell a birth from a repair, and neither changed. Birth's own conditions are in the mutations, where tests on the real kernel catch them.

We found three things that a born socket lacks.

- **It has never been bound.** A repaired socket keeps its port when it is disconnected, so it cannot be bound again. A born one can, and repair mode would let it take another user's port. The nursery therefore has a note that its sockets inherit, which the guard of binds honours.
  That costs 1.2 µs, where a call for each socket cost 3. It also has plain `SO_REUSEADDR` in place of repair mode's.
- **Its receive threshold is 64 KiB,** whatever its buffer. The comparison of one snapshot restored both ways showed that after an upload. Raising the clamp takes the threshold up.
- **It counts only milliseconds, and learns a round trip only from timestamps.** So clients without them, as Windows is by default, are repaired.

Two differences are left, and in both the born socket is the nearer to one that never moved. A primer's ACK leaves a congestion window of 11 where birth leaves 10, and a repair may keep one segment back from a receive window of megabytes.
In `BenchmarkFirstSecond`, over 80 ms, the first second of a download gave 36 to 41 Mbit/s if it stayed, 37 to 42 if repaired, and 35 to 42 if born, across both families, CUBIC and BBR. Each is a mean of three, on busy cores.

The prototype knew its ACKs by a mark, and its nurseries were on 127.0.0.1. A firewall can change a mark, and anybody can connect to such a listener. So the ACK carries a secret, and a nursery's address is one that nothing routes.

## Not built

| | µs, at most | why not |
|---|--:|---|
| the worker accepts it | 6: passing the descriptor, and `fchown` | The agent must still set the windows and the buffers, and needs a descriptor to give the socket to another worker if the first dies after its vote. Older workers would need the present way too. |
| it leaves repair mode before the vote, and has no ticket | 4 | A close would send a FIN, so it needs `SO_LINGER` at zero until the verdict, and its keepalives must still wait. That is as many calls as waking it. And a new agent knows a socket that lost its handoff by its being in repair mode. |
| a handoff's ACKs in one `sendmmsg` | 0.5 | The socket would be cold by its accept, and a miss would need matching by address. |
| no ledger entry for a quiet socket | 3 | That is all that the target's core takes for each socket. The rest of its loop's 14 is for each bucket and handoff, `fchown`, and the worker's frame. |

**The roofline** of this design is the kernel's 14 µs, in which the ACK goes round loopback (6), the socket is cloned and established (4), and it gets a file (4).

## Repair, for the rest

A window that holds two segments bounds no segment, whatever is queued. So the primer's ACKs now announce the real window in more cases, and none follows them. The two samples of the round trip are one ACK if the clock cannot tell them apart.
A socket with a flight or a window to prime then takes one or two forged ACKs where it took three, at about 5 µs each. That was counted, and not timed.

## A leg's route

Each agent asks the kernel twice for the route of each leg that moves, which took 28 to 32 µs for a pair. Half was package `nl`'s 55 allocations. `BenchmarkCheck` went from 10.4 µs to 4.7 with both requests in one write, from a buffer that is kept.

## Parsing a state once

`relay-proxy` parsed its JSON for the vote and again to serve, 33 µs in all. It now keeps what the check made for up to 100 ms, and takes 18, with 2 for the keeping. The bound is there because a state's deadlines run from its parsing.

The other checks build next to nothing: 1.2 to 1.7 µs for TLS, WebSocket and Tidewater together, and 0.3 for the edge. Keeping their results would cost what it saved, so `CheckState` is unchanged.

## Descriptors

The new eBPF maps and programs of birth, of reading in place and of the tunnel took an agent with a limit of 256 past the point where a bucket of 16 fitted, and `TestAgentsWithFewDescriptorsTakeTurns` failed. Each of its four inspectors had four sockets for a kind of listing that it never does. Those 16 have gone.
It still holds 76 maps, of which its Go code never names 21.

## What a freeze waits for

Each step was stamped in both agents and both workers, for 1,091 handoffs of 60 on 32 quiet cores, with birth and with quiet sockets read in place. A second run was a quarter slower.

| from the `Yield`, p50 | ms | | ms |
|---|--:|---|--:|
| the workers have yielded | 2.4 | the target has their answers | 9.2 |
| dumped | 3.4 | the source has the vote | 9.9 |
| the target has the Prepare | 4.3 | the target has the Decision | 10.6 |
| restored | 7.0 | the last worker has its `Resume` | 12.8 |
| its workers have the `Adopt` | 8.4 | the Receipt; the Ack | 18; 66 |

Each of eight hops between processes takes 0.6 to 0.9 ms with next to no work in it, though an idle core wakes in 46 µs. The restore takes 2.5 ms, which is what its 60 sockets would take on one thread, and it has four goroutines.

One suspect is our own timer slack, of 0.5 ms in the agent and 2 ms under `SaveWakeups`. Go sleeps for 3 µs before it steals a goroutine that has just been readied, and wakes no other thread meanwhile. Slack stretches that sleep.
On five cores, one run each, a slack of 1 µs in the agent took a freeze from 7.0 ms to 6.3, and its p90 from 9.9 to 7.8. The same in the workers added nothing. The first of those runs may have shared its cores with a test. It has not been tried on 32 cores, and nothing was changed.
