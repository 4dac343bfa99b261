# Batches on the worker link

**The problem.** A move took six protobuf messages for each socket: `Yield`, `Yielded`, `Adopt`, `Adopted`, `Resume` and `Release`. Each was three objects deep, and
`Adopt` had its addresses as text. In a profile of a drain, the two workers spent about 20 µs a connection on them, and the two agents about 8 more on encoding alone.
The core could not take a handoff as one event either, since its answers came one by one.

## The design

One flat frame stands for all the messages of one step of one handoff: see [the reference](../../docs/reference/worker-protocol.md#batches).

- **The logic is written once.** The library, the agent and `relaytest` know only a `workerlink.Batch`. The link sends it as frames, or as the old messages if its peer knows no others, and turns either back into a batch.
  That codec is `messages.go`. It is not only for upgrades: the messages remain the simple way to write a worker, and the Python example still uses them.
- **The version stays 1.** An agent of 0.2.0 rejects a `Hello` of version 2, so a new worker would have had to try twice. A new field, `batches`, is ignored by that agent, and a worker sends frames only once it has been sent one.
- **Legs come before their group, as they did.** A group may have 16 cargoes of 16 MiB, which no frame holds. So a frame may end anywhere, and one joiner serves both forms. It moved from the agent, the library and `relaytest` into the link.
- **The cargo stays a protobuf,** of one level. The agent must pass on fields that it does not know, from one worker to the next and through agents of 0.2.0. A frame's cargoes share one allocation, and decoding takes 0.8 µs.
- **Answers are gathered by the link.** It counts the entries of a request, and wakes its writer at the last answer. One timer for the whole link sends what there is after 2 ms, which is a tenth of the time for which an agent waits for a slow socket in any case.
  Every other message still wakes the writer and takes the waiting answers along, so the order on the link is as it was. A probe of the drain's therefore splits some answers: a request for about 90 sockets got 2.6 frames.
- **An entry says which parts it has,** in 16 bits of which 8 are used. A quiet socket's `TCP_INFO` can be a ninth, in an answer with no descriptor.

## What each change gained

`BenchmarkMove` in `internal/workerlink` carries all six steps over a real socket pair, with descriptors, in handoffs of 32. It counts both ends.

| for each connection | µs | objects | bytes |
|---|--:|--:|--:|
| messages | 19.5 | 45 | 3,385 |
| frames | 7.3 | 2 | 1,427 |

The rest are single runs of `relay lab bench --connections 12000 --rate 300 --busy 10 --round 5s --burst=false --shared-cores` on four cores of a busy machine, under `perf`, less the control. Differences under 5 µs are noise.
The source's worker looks cheap because it stops serving: add about 16 µs to it, and take that from the target's.

| µs a move | source worker | source agent | target agent | target worker | all four |
|---|--:|--:|--:|--:|--:|
| before | 18 | 85 | 115 | 91 | 308 |
| frames | 10 | 77 | 112 | 85 | 283 |
| and [a state that is built once](a-state-is-built-once.md) | 11 | 76 | 108 | 61 | 256 |

Two later changes were found through the bench's other interfaces.

| change | where it showed | gain |
|---|---|---|
| An answer is put together in the listener, and not passed down by value | `--interface read`: an idle goroutine's small stack had to be copied to a larger one inside `Handoff` | 6.8 µs of the source's 26 |
| The queue grows once for a whole batch, and holds no answer back once it has 64 KiB | `--state-size 65536`: each doubling copied the queue again | 15 µs in the source's worker, and 14 in the target's agent, of 1,100 |

## The roofline

What remains of the link and the library, in µs for each connection of Tidewater:

| source | | target | |
|---|--:|---|--:|
| the last `close`, which frees the socket | 4.4 | receive the frame and its descriptors | 1.9 |
| leave the epoll | 3.2 | decode it | 1.9 |
| `TCP_INFO`, to see whether it has ended | 1.9 | make the socket, check and vote | 4.7 |
| find and wake it | 2.0 | join the epoll | 3.1 |
| encode and send | 3.2 | the queue for `Accept`, and the layers' hand-overs | 2.7 |

About half is the kernel's, on cold sockets. The rest of a worker's cost is the application's, and the collector's as the target's heap grows.

## Not built

- **Lending without `dup`.** It would save under 1 µs at each end. But a verdict can cross an answer that is still queued, and the socket's number could then be another file's. That needs a lock around every close.
- **Closing released sockets later.** It would take 7.6 µs out of the drain, and none out of the total. It is safe only for a socket that the agent has discarded, so `Release` would need a flag, and the descriptors would count against the worker's room.
- **Skipping `TCP_INFO` when the poller has seen no end.** The poller may be 4 ms late, so more reset connections would be asked for twice, for 1% of a move.

## A wrong guess, and the tail

We expected the time from a request to its answer to follow its size. The median does: 1.8 ms for a `Yield` of 90 sockets, and 1.1 ms for their `Adopt`. The worst did not, at 5 to 20 ms.
Go looks at the network only when a processor has nothing to run, or every 10 ms. While the writers of `fanout` worked through a busy topic, the request lay unread, and so did clients' own requests.
`runtime.Gosched` does not help: in a test of 100 inputs it took 4.8 million turns. A writer now waits on an eventfd of its own every 0.5 ms, which makes the runtime look (`fanout/giveway_linux.go`).

These are two runs each, in turn, with one worker of 7,500 connections, bursts and `--within 10s`. A run has only 106 requests, so its worst is weak evidence. The busy clients' gain is clear.

| | before | giving way |
|---|---|---|
| worst answer to a `Yield`, ms | 15.3, 7.6 | 7.8, 6.1 |
| busy clients' p99 stall with no drain, ms | 24, 32 | 15, 18 |
| CPU for a delivery, µs | 34.7, 33.7 | 34.3, 34.8 |

## With the rest of the new handoff

The same small bench counted 335 µs for a move before any of this, and 221 once the core took a handoff as one event and agents had streams. Handoffs then had about 90 connections.
A later run, in lanes of about 35 and on a busier machine, counted 292, with a freeze of 12 ms where it had been 32. Scheduling had risen from 19 µs to 35. So what a handoff costs whatever its size, in wake-ups above all, is the next thing to follow.
