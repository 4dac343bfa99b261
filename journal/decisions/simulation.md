# The simulation

## The problem

The protocol was written quickly, and had only met the lab's happy paths. Its worst states need a crash between two
particular actions, or three rare things at once, and real sockets cannot be run often enough to find those. The `Node`
has no I/O and no clock, so it can.

## The design

`internal/sim` drives the real `handoff.Node`, `handoff.Recover`, `steering.Merge` and `placement`. The gate, the kernel,
the workers, the agent's loop, its keeper, the store, the fronts and the clients are models; `doc.go` has the map.

- **Small runs.** 2 to 4 gateways, 2 to 8 buckets, 3 to 9 tuples and about a second of faults. Tuples are reused at
  once, which no real client does, and that found five of the bugs below.
- **Weather.** Each seed turns most troubles off, so that the others get deep. Half of the faults wait on a fuse that
  counts the agent's actions, because a handoff takes milliseconds and a fault at a random time mostly misses it.
- **Counters for bytes.** A segment says how much was written, acknowledged and received. Loss, repeats and a stale
  snapshot all show in those.
- **Blame comes from the gates,** never from a `Node`. `blame.go` lists the four deaths that may cost a connection.
- **The keeper is straight-line code** on `iter.Pull`, so that it can be read beside the real one.
- **Timers stretch after healing,** so the minute of TIME_WAIT costs few steps.

## What it found

The first 1,501 schedules had 25 failures. A seed here replays its bug only on the code of that moment, since every fix
changes the schedules that follow it.

| seed | what went wrong | cost | fix |
|---|---|---|---|
| 211 | With no room on the other workers, a retiring worker was offered its own socket. Undoing that closed the only descriptor. | reset | A transfer that runs out of room is undone. |
| 575 | A transfer committed without a socket that was late. Its worker missed the `Resume`, reported it parked, and was told to release it. | reset | A transfer is all or nothing from its first `Yield`. |
| 3156 | A holder sent its follow-up to a past owner that had been drained and rebooted. That answered "I list no such stragglers", and the holder destroyed them. It needs no fault. | reset | Only an owner may disown. Otherwise the holder asks the store. |
| 1583 | A follow-up reported a TIME_WAIT, and the client's held FIN was replayed before the tuple was quiet. | reset | Quiet comes before activation, also after a restart. |
| 1354 | A SYN cookie for a tuple whose last connection was still on the ledger was forgotten with it. | reset | The cookie is remembered apart. |
| 2393 | An agent restarted, knew nothing of the cookies in flight, and moved their bucket. | reset | If the kernel has ever sent cookies, buckets wait 10 s after a restart. |
| 403 | A target kept its dead straggler, and ignored the live one on the same tuple in the arriving list. Seed 7091 retried a follow-up for ever for the same reason. | reset | The list wins. |
| 1969769 | The same, when the list had the tuple in TIME_WAIT. | reset | The list wins there too. |
| 90033 | A worker's late report of a closed socket undid a TIME_WAIT that a frozen handoff was about to carry. | reset | A report that has no place in the ledger waits as a stray. |
| 31251, 70141 | A tuple was reused before the application had read the end of its last connection. The drain forgot that socket. | acknowledged bytes | Strays hold a drain up. |
| 323193 | A drain finished 16 ms after its agent was killed, before a worker with such a socket had linked again. | acknowledged bytes | A gateway is not empty for a second after it loses links. |
| 90, 352 | Two links reported one socket or one tuple, and the report that lost was forgotten. The connection could never move. | endless drain | Strays again. |
| 600902, 788766 | A straggler that had been slow seven times waited 64 s for a lost offer. | failed drain | An offer waits no longer than a reservation lasts. |
| 77, 882 | An intent stayed in the store for good if its bucket was busy when the operation ended. | wrong heir | It is withdrawn when the handoff ends, or at once if that is only a follow-up. |

Two of my own fixes were wrong, and it caught both. Undoing a transfer disowned a socket that its worker had already
reported again (38380). A cookie shared its expiry with TIME_WAIT, and held a drain up for a minute (71694).

## Where the model was wrong

- Seed 35586: a repeated SYN of a connection that had been reset broke the tuple's next handshake, with no handoff
  involved. The kernel's model now drops such a SYN.
- Seeds 814, 1093, 351996 and others: an owner dies, and with it the list that names a straggler. The straggler is reset, as the
  design allows. Its client reuses the tuple within moments, a stale front sends some of the new packets to the holder,
  which still answers for the tuple, and the new connection is reset too. I count that as part of the same death, and
  excused it: only for a tuple that the death struck, and only when a gateway that does not own the bucket answers by a
  route for that flow. This loosened the checker. Both excuses have [since gone](heirs.md).

## That it can fail

`planted_test.go` plants fourteen bugs by rewriting events and actions, and each must break a named promise: no fence (three
ways), no epoch check (in a front, in a gateway), activation before the commit, resuming after it (the worker, the gate),
early removal of forwarding (a bucket's, a straggler's), unnoticed SYN-ACKs, an heir that does not wait for the holders (two ways), and an early acknowledgement.

## The last run

`make sim` at 9945889, on 16 shared cores: seeds 1 to 1,000,000 in 268 s, with no violation. Its first 20,000 cover 96.6% of
the statements of `internal/handoff`.

| in all | |
|---|---|
| handoffs committed, follow-ups committed, aborts | 4,686,044; 3,215,272; 1,062,141 |
| connections moved; checked to their end | 3,519,702; 7,255,623 |
| faults | 8,172,557 |
| agents killed; restarts in the middle of a handoff | 1,922,982; 518,838 |
| power losses; gateways wrongly taken for dead | 448,402; 383,874 |
| drained hosts powered off | 760,174 |

The last bug was the only failure in a second million, from `-first-seed 1000001`. That seed passes now, but that million
was not run again. So expect more at that rate, and try fresh seeds. `go test` runs the first 5,000.

## What it does not show

- The models follow `internal/agent`, `internal/store` and `gate.c` by hand. A bug in those files is not seen here, and a
  change to them must be copied.
- Leases and evictions are assumed to work: a gateway is marked dead only once it is fenced. The store is lost whole or not at all, and
  the daemons remind it of every member at once.
- No bound is reached (slots, flow routes, the ring of SYN-ACKs), and nothing is measured in time.
- No pause is longer than about 4 s. From reading the code, longer ones had three costs, since dealt with in
  [slow handshakes](slow-handshakes.md) and [absent workers](absent-workers.md):
  - a handshake that takes over 10 s while its bucket moves is reset;
  - a worker that misses a transfer's verdict and stays away for over a minute resumes a socket that another has;
  - a worker that stays unlinked for over a second does not hold a drain up for a connection that TCP has finished with.
- Also from reading: a straggler's patience doubled its vote deadline too, up to 15 s. Now only aborts do that, four times at most.
