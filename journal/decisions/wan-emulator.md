# The WAN emulator

The test kernel has no netem. The emulator must carry 10,000 connections at 2 KB/s, which is 120,000 packets a second,
keep each flow in order, and own up to every packet that it drops.

## Shape

Policy rules in the router send a client's traffic through a multi-queue TUN device. Each queue has a lane: one thread
with a heap of due times. The kernel keeps a flow on one queue, so order needs no lock. AF_PACKET was not tried: it
copies packets rather than taking them, so the originals would need dropping as well.

- The device has no offloads, so loss and delay apply to real segments, not to 64 KB batches.
- It has no qdisc, so its own drop counter is complete. A test stops the emulator, floods it, and finds the drops reported.
- `--mtu` is the device's MTU, and the router's kernel sends the ICMP errors. The emulator builds no packets.
- Clearing sets the delay to zero, waits for the heap to empty, and then removes the rules. The emulator stays, so a
  packet still in the device is not lost.

## Figures

Echo of 500 bytes, four times a second on each connection, through real fronts and gates, with `--rtt 80ms`. The
figures are the round trip less 80 ms. Linux 7.3, 32 cores that other work kept at a load average of 60 to 125, so the
tails are pessimistic. Each is one run of 5 s.

    go test ./internal/lab -run '^$' -bench WAN -benchtime 1x

| connections | emulator | p50 | p99 | cores |
|---|---|---|---|---|
| 100 | none | 0.4 ms | 1.3 ms | |
| 100 | 8 lanes | 1.0 ms | 3.4 ms | 0.6 |
| 10,000 | none | 0.2 ms | 2.3 ms | |
| 10,000 | **16 lanes** | 1.9 ms | 13 ms | 4.4 |
| 10,000 | 8 lanes (3 runs) | 3.1 to 4.6 ms | 13 to 18 ms | 3.7 |
| 10,000 | 8 lanes, nice -10 | 5.0 ms | 21 ms | 3.7 |
| 10,000 | 8 lanes, nice -10, no nap | 7.4 ms | 32 ms | 3.5 |
| 10,000 | 4 lanes, nice -10 | 15 ms | 146 ms | 3.2 |
| 10,000 | 2 lanes, nice -10 | 204 ms | 854 ms | 1.9, saturated |

With 8 or 16 lanes no packet was dropped unasked, and none came early. The emulator now takes one lane for every two
cores, up to 16. It cannot carry this load on a small host; its `late` counter says when it is behind.

## Wrong guesses

- I expected about 1.5 cores. A packet costs about 30 µs. In a profile at 4,000 connections, 64% was in `write`,
  which runs the router, the front, the gate and the receiver's TCP on the writer's thread. Reading was 6% and the
  schedule 2%. So batching the reads would gain little, and more lanes are what helps.
- I took the tail for competition with other processes, but a higher priority did not shorten it.
- A busy lane naps for 200 µs rather than waking for each packet. That was meant to save CPU, and saved none. It stays
  because delay was no worse with it.
- IPv4 connections hung under `--mtu` while IPv6 worked. The router's ICMP error to the client passes through the
  emulator and comes back in from the router's own address, which IPv4 drops as a martian. The device now has `accept_local`.
