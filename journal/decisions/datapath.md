# The datapath: replaying in order, and what a packet costs

Figures are from Linux 7.3 on a shared 32-core AMD EPYC virtual machine, over veth. Ranges span three runs of

    go test ./internal/datapath -run '^$' -bench Upload -benchtime 100x -count 3
    go test ./internal/datapath -run '^$' -bench 'Front|Empty' -count 3

## Fresh packets overtake a replay

Ending a hold is one write, after which the agent replays its queue. The first frames replayed draw acknowledgements,
the client answers with new data, and that passes the open gate ahead of the rest of the queue. The client takes the
gap for loss. We expected this, and built both ways to see how much it matters.

1. Flip the phase and replay.
2. Set `replaying` in the record first. While it is set the gate goes on holding fresh packets, and lets through only
   those that come back from that slot. The agent replays until the queue is empty, or 1,024 further frames have gone.

An upload was held for 2 ms in every 20, with loss probes off:

| upload | retransmitted per hold, 1 | 2 | time to release, 1 | 2 |
|---|---|---|---|---|
| 10 MB/s | 4.8-8.6 | 0-0.04 | 0.24-0.27 ms | 0.21-0.25 ms |
| 100 MB/s | 92-107 | 1.4-4.5 | 0.9-1.1 ms | 2.5-3.0 ms |
| flat out | 233-305 | 107-126 | 2.3-2.6 ms | 8.3-9.9 ms |

We chose 2. It does not cure a sender that is as fast as the replay (about 7 µs a frame) and no distance away: the queue never
empties, and when the bound is reached the rest is overtaken once. Without the bound, such a sender could keep
`SetPhase` from returning. A hold that caught nothing costs 1.0 to 1.1 µs for its three changes of phase.

Because order is not promised, the test with real sockets tunes its client to retransmit only on loss, and then allows no retransmission.

## A TAP with no offloads

Held frames are still in their tunnel, and may be 64 KiB batches with unfinished checksums. A TAP that offers no
offloads makes the kernel cut them up and finish them, so the agent keeps plain bytes, and the stack checks them again
after the replay. The price is one system call per segment each way, for held packets only. Elsewhere batches stay whole:
16 MiB of upload crossed the front as 344 packets.

## What a packet costs at the front

With 2^20 buckets and a new flow for every packet, the program takes 835 to 895 ns, or 1.1 to 1.2 million packets a
second on one core. That leaves out the driver, and includes the kernel's stopwatch: an empty program measures 117 ns.
Repeating a single flow took 636 ns, so about a quarter seems to be cache misses. We have not tuned it: headers are
copied with helpers, which works wherever the driver left them. Direct access, or XDP, is where to look first.

## Mistakes

The verifier refused the first build: clang spilled a register that was never set, on a path where a parse had failed
and the value went unused. Structures that a parser fills now start as zero.
