# U4: the audit starved its own clients

**How it showed.** In run after run, a few of the audit's rounds had a p99 stall of 0.2 to 2.4 s beside a control under 200 ms. Each was put down to "probably the host".

**Cause.** One process played the clients of every round. Linux shares the processors out by session (`sched_autogroup_enabled`), and each of a lab's daemons has a session of its own.
So on a busy host that process had one share among hundreds, and needed three or four cores. It sent late and read late, and counted both as Relay's stall.
The control lasts 2 s and the timed spans many times that, so the control often missed the worst moment.

Measured at e33ec54, with eight rounds at once and a load average of 175 to 238:

- For each second that the audit's threads ran, they waited 14 for a processor (`schedstat`, over a minute).
- Rounds in different labs were late together, also in spans with no handoff: mostly in the one second of ten when all clients burst.
- A plain echo on loopback, outside any lab, was at most 159 ms late. So "the host" was not the whole answer.
- One more lab ran meanwhile, with the same 1,500 clients in a process and a session of their own. It went through drain, power off, boot and rebalance twelve times.

| p99 in ms, in that lab's windows of 2 s | windows | median | worst | of the moved: median | worst |
|---|---:|---:|---:|---:|---:|
| nothing happens | 24 | 17 | 83 | | |
| a drained gateway loses power | 12 | 16 | 35 | | |
| it boots | 12 | 16 | 74 | | |
| a drain | 12 | 28 | 55 | 52 | 82 |
| a rebalance | 12 | 44 | 106 | 71 | 130 |

In those same minutes, the shared process reported **2,389 ms** for the moved in `commands`, and **1,756** in `roll`, beside controls of 31 and 88.
So on that host a handoff cost a moved client 35 to 55 ms at p99, and the seconds were the audit's.

**Fix.** Each round has a process and a session of its own ([apart.go](../../lab/audit/apart.go)). No judge, limit, load or seed changed. A round whose process dies fails.
The rounds still share one clock, so that they burst together. The first version forgot that, which made the load easier.

**What this does not show.** The older misses cannot be replayed, so that they had this cause is inferred. The lab above is one run.
A host that is busy enough starves a single round too, and Relay's daemons with it: see [the sixth check](../reviews/promise-check-6.md). X16 stands.
