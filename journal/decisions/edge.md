# relay-edge: a pair that holds nothing

**The problem.** None of the usual workloads moved unchanged. Their fleets have a tier of HAProxy, Envoy or nginx, so Relay became that tier, over [legs](egress-addresses.md).

## The data path

A pair is one parked handler. It reads only while the other side has no backlog, and writes all that it has read before it returns. So it can move after any call, and its state is a backend's name and five bytes.
Two goroutines and two buffers for each pair were never built: their stacks alone are more than the 4.5 kB of live heap that a pair has now. Splice cannot help TLS, and its pipes would have to be emptied at a move.

- The library asks the kernel before it says `ErrWouldBlock`, since a handler may close on that. The edge never does, so `TrustPoller` drops that call. A message is one read and one write.
- A reset waits until the other peer has acknowledged what came before it. The kernel has no event for that, so the pair looks at `SIOCOUTQ`, less and less often. The wait is in the pair's state, and moves.
- A pair closes once both FINs have been read, with `Linger` at an hour for a slow reader.

## Other decisions

| question | chosen | why not the other |
|---|---|---|
| ticket keys | derived each day from the private key; TLS 1.2 also needs a secret | From the key alone, a stolen key would open every recorded 1.2 session. A required secret would share nothing by default. Keys in the store need a daemon |
| a dial's timeout | 20 s, cut short when the backend's checks fail | `relay.Dial` may wait 10 s for a move before it falls back to the host. A shorter timeout would never get there |
| all backends down | dial anyway | Checks leave from the host's address and legs do not, so either can fail alone |
| a removed listener | stays open, and resets new clients | At first it retired. The agent takes a process that retires one port to be stopping, so a reload could have sent every port's pairs away |
| PROXY header, TLS to backends, metrics | off | A backend must expect the first two, and each worker needs its own port for the third |

## Wrong guesses

- The first open-loop load filled its core, so both proxies read 31 µs a message. At 40% of that rate they are still level.
- That a lone edge's SIGTERM sends its pairs to other gateways. It does only if the host has no other worker at all. Beside the lab's echo service it waited a minute, and reset 11 pairs. Run two, or start the next within `stop-timeout`.
- Two unit tests each failed once in about 800 runs on a crowded machine: a pair that did not end, and four wrong bytes first at a backend. Neither recurred in 105,000 subtests, half of them in a network namespace of their own.
  Both fit another test's client dialling a reused port, and the tests now keep such clients out. **That cause is not proved.**

## Costs

[The figures](../../docs/lab/edges.md) are with the bench. The first two steps were measured once, on four cores of a busy machine.

| step | memory for a pair, with the agent's (HAProxy: 17.8 kB) |
|---|---|
| the first build | 13.4 kB |
| no input array in a parked TLS connection; one waker for both sides | 12.3 kB |
| garbage given back when the collector is idle | 6.6 to 8.9 kB, in three runs |

A lower `GOGC` was not tried: it would collect more often just when handshakes or a drain need the CPU.

**Half of HAProxy's CPU for a small message is missed.** The profile of the open-loop load:

| share | |
|---|---|
| 65% | `sendto`, of which 43 points are the lab's network and the client's kernel |
| 7% | `recvfrom` |
| 4% | other system calls, mostly epoll |
| 4% | sealing the record |
| 20% | the rest of the Go code |

Any proxy that uses sockets pays the first three, and HAProxy's total was about ours. So no change above the kernel can halve it.

A new connection's CPU is 30% the TLS handshake, 33% the agent, 13% its bytes and FINs, and the rest the worker's link, accept, close and collector. A third of the agent's share is the `connect` itself.
A drain's profile on four cores was flat, with nothing peculiar to legs: the agents had 29% of the machine, the edges 24%, and clients and backends 36%.

**60,000 busy pairs miss the 200 ms in the control too**, at 487 ms. The machine averaged 14.7 cores, so a burst needs about all 32, for clients, edges and backends together. That is arithmetic: the run was not profiled.

## The first figures against HAProxy

Ranges of three runs at e4f3dd06, against HAProxy 2.6.12. The whole lab had four cores of a busy virtual AMD EPYC, with 1 to 22 s stolen, so trust the ratios more than the times.

| | relay-edge | HAProxy | aim | |
|---|---|---|---|---|
| clients lost in a drain, of 8,000 | 0 | 8,000 | none | met |
| download on a core, MiB/s | 594-692 | 351-388 | as much | met |
| upload on a core, MiB/s | 612-814 | 361-392 | as much | met |
| new connections a second | 1,270-1,688 | 1,010-1,227 | as many | met, with the agent on another core |
| CPU for each, µs | 728-957 | 717-801 | | |
| memory for a pair idle for 5 s, kB | 6.6-8.9 | 17.8 | half | just met; it is 13.3-14.1 while clients pour in |
| CPU for a small message, µs | 38-41 | 38-40 | half | **missed**: three quarters of it is [the kernel's](#costs) |
| p99 stall in that drain, ms | 76-238 | | | |

RSA certificates were not measured.

The large drains have each run once at e851a5e9, on 32 virtual cores. No client or message was lost.

| pairs | drained in, of 15 s | p99 stall | its control | stolen | aim of 200 ms |
|---|---|---|---|---|---|
| 100,000 quiet | 7.4 s | 51 ms | 52 ms | 17 s | met |
| 60,000 busy | 7.4 s | 575 ms | 487 ms | 0.4 s | **missed**, with or without a drain |

They need that CPU. At dabbbc1d, while the hypervisor took 12 to 19 of the cores, only 22,629 of the busy pairs and 32,147 of the quiet ones had moved by the power cut.
