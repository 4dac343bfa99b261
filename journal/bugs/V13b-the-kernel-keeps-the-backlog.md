# V13b: the kernel keeps the backlog

**The problem.** A parked `Write`, and one that a move takes over, returned with bytes still in the process. A crash lost them, and so did any exit that the library was not told of.
[Two earlier fixes](V13b-an-orderly-exit-lost-a-write.md) added places to wait. None could help a process that is killed.

**The rule.** A backlog goes where `net.Listen` has it: into the socket. The library widens the send buffer, writes, and puts the size, its lock and `TCP_NOTSENT_LOWAT` back (`spill.go`).
The socket is then overfull, so it is not writable until the client has taken the excess. That is the old back-pressure, and the old wake-up. Autotuning goes on. The count travels in the cargo as `spilled`, and the bytes in the snapshot.

**Wrong guess, of the earlier entry.** It ruled the socket out because "it would end `Backlog`'s use as back-pressure". That holds only if the buffer stays wide. Linux checks the size as it takes a segment, and never again.

| option | verdict |
|---|---|
| The agent holds each lagging socket, and its backlog in shared memory | Not built. It costs two descriptors and a message for each backlog, joins every path that closes a socket, and does nothing while the agent is stopped. |
| The agent forces a wide buffer on the listener, and `TCP_NOTSENT_LOWAT` holds writers back | Not built. It needs no sysctl, but it turns autotuning off for every connection, and an application's own `SO_SNDBUF` undoes it. |
| `Write` fails if the kernel refuses | Not built. `relay-edge` makes a backlog whenever a socket is full, so a host with the default `wmem_max`, or one that is short of memory, would cut every slow client, to guard against a crash that would cut them too. |
| Widen for one call | Chosen. It needs no agent and no message, and a socket with room never meets it. |

**Cost.** `BenchmarkWriteBehindABacklog`, on three cores that were shared with other tests:

| a parked `Write` behind a backlog | 128 bytes | 64 KiB |
|---|---|---|
| widening every time | 7.3 µs | 27 µs |
| trying a plain send first, since the last segment takes more however full the socket is | 0.84 µs | 22 µs |

It used to be a copy. `Backlog` makes up to three system calls for a client that lags, since the kernel sends without a word. The memory is now TCP's, and counts against `tcp_mem`.

**A wait remains.** Once the process has gone, one byte from the client draws a reset, as on `net.Listen`. There the handler would still have been in its `Write`, so a listener's `Close` still waits.

## What is not fixed

A worker has no privilege, so it may widen only to twice `net.core.wmem_max`. That is 208 KiB on Linux 6.1, and was 4 MiB on 7.3. `gateway.conf` and `relay setup` now raise it, and `relay doctor` warns.
If the kernel refuses all the same, the rest stays in the process as before, the worker logs it once, and a crash resets that client. That is what is left of V13b.

For a host that is out of memory for TCP, no design in the worker can do better: a `Write` that may neither wait nor fail must put the bytes somewhere. Only the first option above would cover it, and not while the agent is stopped.

**Tests.** The three expected failures now pass, and demand a clean end. They also run as a worker with no privilege, and after a move. `TestACrashLosesNoWriteThatAMoveTookOver` has each layer.
`TestACrashLosesNothingThoughTheKernelRefusesTheBacklog` is the expected failure that remains. `TestAnExitNeverPassesOffPartAsTheWhole` runs on such a host, since elsewhere there is no part.
