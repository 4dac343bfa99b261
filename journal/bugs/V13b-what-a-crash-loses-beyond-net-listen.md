# V13b: what a crash loses beyond `net.Listen`

This is a third look at [what is left of V13b](V13b-the-kernel-keeps-the-backlog.md), by a model that wrote none of the fixes. **It is argued, and not fixed.**

## The plain case

The server of `orderly_test.go` sends 2 MiB in one `Write`, through a send buffer of 64 KiB. Its client reads one byte. The server is killed, and the client reads on. Each cell is the range of three runs on loopback, in KiB.

| server | had `Write` returned? | a silent client gets | a client that sends a byte gets |
|---|---|---|---|
| `net.Listen` | no | 320 to 444, and a clean end | 225 to 252 |
| Relay with no move, on a host that widens no buffer | no | 320 to 444, and a clean end | 225 to 252 |
| Relay after an aborted move, on that host | yes | 225 to 252, and a reset | 225 to 252 |
| Relay after an aborted move, on a host that widens it | yes | all 2,048 | 225 to 252 |

So the plain server loses the same tail. Two things differ, and they are why this stays a bug. Relay's `Write` had returned, so the application may have recorded those bytes as sent. And the reset costs a silent client what was in the socket's buffer, which `net.Listen` delivers, though as a part that looks like the whole.

## The rules that were weighed

None was built. Each verdict is from the code and the promises.

| rule | verdict |
|---|---|
| The move waits, or is declined, until the kernel has the `Write` | It is one line, since a `Write` of over 8 MiB is treated so. But a connection with a shut window is promised to move. With a default `wmem_max`, or in a slow crowd, one client that does not read would fail each drain, and a warned gateway would lose that connection with all its bytes. It trades a loss that needs a crash for one that needs none, and does nothing for a parked `Write`. |
| A parked `Write` fails if the kernel refuses | It cannot be undone once the kernel has taken a part, and a subscriber is promised that it may fall 4 MiB behind. Slow clients would be cut with no crash. |
| A parked `Write` blocks | It is promised not to, and one goroutine writes to many clients. |
| The target declines what its kernel would refuse | The bytes are no safer in the source, whose power is about to go. |
| The agent widens the buffer | It would mend `wmem_max`, but not TCP's memory, and not while the agent is stopped. The agent has a socket only in a handoff, so each parked backlog would need a new message, and a wait for the agent inside `Write`. `gateway.conf`, `relay setup` and the Kubernetes node already raise that sysctl. |
| No budget for TCP's memory | The kernel refuses a little later, and [every client of the host stalls](a-slow-crowd-took-tcps-memory.md) meanwhile. |

When TCP has no memory, a `Write` that may neither wait nor fail needs a place that is not the socket and not the process. The agent could be that place, with shared memory and a copy of the socket. That is a new design and no small rule, so V13b is a bug and not a limit.

## An orderly exit

The tests of an orderly exit have run with widened buffers since the kernel began to keep backlogs. `TestAnOrderlyExitLosesNothingThoughTheKernelRefusesTheBacklog` runs them on a host that widens none: after a move, after an aborted one, and parked. Nothing is lost.
An exit that does not wait for its listener's `Close` is a crash to the library, and on such a host it does lose what `net.Listen` would have sent.

## The first two rules, built

[A patch](../patches/V13b-a-write-that-tells-the-truth.patch) has both: a move is declined until the kernel has the whole `Write`, and a parked `Write` that the kernel refuses fails and resets its client. No `Write` then returns with bytes in the process, apart from a layer's last words and one that joins an earlier backlog.

It failed as argued. On a host that widens no buffer, the first move of a download to a slow client was declined, with "the application has written too much that the client has not taken", and `TestAnOrderlyExitLosesNothingThoughTheKernelRefusesTheBacklog` did not finish. That breaks the promise that a connection with a shut window moves, and needs no crash.

The agent as the keeper is still not built, and is the one fix left to try. It must settle these first.

- A slow crowd is one of the two triggers, and has thousands of backlogs. A descriptor in the agent for each competes with the handoffs.
- The agent's copy keeps a socket alive, so every close, move and eviction must take it back.
- After the crash, the agent must work out from the socket's counters how much of the shared backlog had been sent.
- Its own restart drops every copy, so the workers must give them again.
