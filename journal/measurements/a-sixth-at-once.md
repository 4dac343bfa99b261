# A sixth of the fleet at once

**The aim.** Of 500 gateways and 40 fronts, 84 are warned together and lose power 15 s later. `relay lab scale --trials` measures that and its variants.
All figures here are of single runs, and those on four cores are from a busy machine.

## Bringing 500 up

Three runs on 32 cores never finished `lab up` in 290 s. We had not first tried a fleet of middling size, and the runs kept no logs.
120 gateways on four cores did the same, and showed why:

| cause | how we knew | change |
|---|---|---|
| The lab started workers only once every agent was ready. After 8 s each agent with no worker looked for a borrower: a listing of the fleet, and TLS to 16 others. The store then timed out, so no agent became ready. A real fleet whose application is down would do the same | `Probe` led the profile, and the store lost its leader | A search that finds nobody is followed by 50 ms for each gateway. The lab boots 32 at a time |
| Each of a daemon's requests asked all three members, once one had timed out | `member` in the profile | One asks, and the others wait |
| Each answer to a probe read the counters with a system call for each | 7% of all CPU | One call |
| The kernel shared the CPU out by session, so the store got as much as one agent | with 12 of 72 draining, its reads timed out | A crowded lab gives the store and fronts priority. etcd warns of a slow request only after 1 s |

These were measured only together. 200 gateways then came up in 38 s.

## 500 come up, and their drain fails

Two runs of `b7253875` on 32 cores, with `--stores 3 --trials warn --per-gateway 250 --off 1s`, were sampled with `top` and `ps`. We ended both before their reports, so lost connections were not counted.

| | first | second |
|---|---|---|
| stolen | 29 s | 822 s |
| up after | 117 s | 148 s |
| the drain, with 15 s of notice | returned after 19.6 s, on 29 cores; its outcome was not printed | failed after 22 s, on 29 cores. It reported 6,762 moved of about 21,000, and 255 aborted handoffs |
| cutting the power of 84 | unfinished after 115 s, done by 172 | unfinished after 86 s |

- **The CPU runs out.** At rest the fleet takes 14 cores: agents 4.7, the store 4.3 and fronts 3.7. In the drain none was idle, and agents had nearly half. In the second run sources passed over targets that did not answer, and requests to the store timed out.
  What the agents spend it on is not known: our profile came out empty. At 250 they used about 8 ms beyond their resting rate for each connection moved, against 0.23 ms in one large drain. Our guess is that each source opens TLS to every target, to hand it about one connection.
- **The lab's power cut waits for the kernel's one lock on links.** Over 1,000 of the daemons' threads were queued for it, in `rtnl_dumpit`, `tcx_prog_query` and `rtnetlink_rcv_msg`. Hundreds wait there during the boot too. Real hosts do not share that lock. At 250 the cut took about 6 s.
- **The fleet did not recover meanwhile.** In the first run agents lost the store, and available memory fell from 79 GB to 8. With the 84 gone it was 22 GB, and the other agents still filled the machine. We did not see what held the memory. That may be Relay's fault, and not the lab's.
- The second run stopped the 84 nodes' programs before removing their links. It showed no gain, on a host too noisy to judge, and was not kept.
- We had also suspected the neighbour table, which all namespaces share. The kernel logged no overflow.

## The misses

| aim | seen | cause |
|---|---|---|
| none above 1.1 times the mean | 1.8 at 200 | With 10 of 60 draining on full cores, sources passed over 425 of their 500 targets: they waited 0.1 s after the first answer, and TLS took longer. Waiting while answers kept coming was in the run of 200, and did not do. A drain that asks more than 16 now waits up to 1 s. With that, 7 of 42 left 1.09. 42 of 250 left 1.14 and 1.22, but 1.91 when the store's leader and a front died |
| p99 stall under 200 ms | 2 to 4 s | Exactly 400 clients waited over a second, which is the number of busy ones, and moved and unmoved waited alike. They share a process, which we think lacked CPU, and which now has priority. With 7 of 42 on four cores, the moved then waited 435 ms and the others 21. And on four full cores freezes did pass 1 s, and ordinary clients waited too. With 42 of 250 the moved wait 0.4 to 1 s. At 350 the 700 busy ones again waited alike, for 8.9 s |
| under 1 MB after a pause | 0.8 MB at 200, so about 2 at 500 | Not traced. It includes the answers to all that was asked during the pause |
| 8 cores at rest | 4.0 at 200, 5.7 at 250, 8.1 at 350, 14 at 500 | At 200, agents 1.6, the store 1.6, fronts 0.8. Heartbeats grow with gateways times fronts |
| an agent in 50 MB | 17 MB of its own at rest, and 45 MiB of maps | |

A target that had no decision 0.5 s after its vote read a whole census, so slow handoffs gave the store more work. It now waits up to 2 s longer in a large fleet.
That is the price for a target whose source is really cut off. Reading only its sources' holdings would be better, and was not built.

## An agent at rest

57% of its CPU was Go's scheduler, going to sleep and waking for a dozen timers. The jobs now fall on the same ticks, and three that ran every 50 or 100 ms run every 250 while no deadline is running.
The follower makes no read of its own while the agent's other requests are answered.

| | ms a second | switches a second |
|---|--:|--:|
| before: 16 gateways, 2^20 buckets | 30 | 780 |
| after: 32 gateways, 2^16 buckets | 11 | 270 |

500 ms would halve the wakings again. But the ring of handshakes is read on that tick, and a flood of SYNs must not fill it before the first.

## Every agent still watches every member

| design | |
|---|---|
| watch only one's own record, the addresses and the failures | Not built. An agent's copy of the members is what restores a lost store, and `IsDead` takes an incarnation that differs from the copy for a dead one. So a copy that is stale on purpose needs both made safe first. Daemons of 63ae1b46 would also write no second key for failures |
| **gather changes, for 0.2 ms for each gateway** | Chosen. An update costs time for each gateway, so an agent's time in updates no longer grows with the fleet. The store's bytes still grow with the square. Its gain alone was not measured |

Commands now read one gateway's record where they listed them all. A gateway that boots still lists the fleet several times.

## The figures on one machine

[Separate machines](five-hundred-on-separate-machines.md) came later.

These are single runs on 32 cores, with `--stores 3 --per-gateway 250`. No connection was lost, and each moved once.
The fleets of 250 and 350 had 20 and 28 fronts and `--off 1s`, and ran the daemons of `b7253875`; 75 and 36 s were stolen. The fleet of 200 had 16 fronts and an earlier build.

| | gateways | empty after | fullest, over the mean | p99 stall of the moved; of others | steering delay, p99 | cores |
|---|--:|--:|--:|--:|--:|--:|
| at rest | 250 | | | 31 ms | | 8.4; with silent clients, 5.7 |
| `warn` | 42 of 250 | 6.5 s | 1.22 | 952; 266 ms | 155 ms | 28 |
| `separately` | 42 of 250 | 7.0 s | 1.14 | 1,046; 737 ms | 157 ms | 26 |
| `faults` | 42 of 250 | 6.5 s | 1.91 | 402; 169 ms | 2,860 ms | 22 |
| `warn` | 59 of 350 | 12.9 s | 1.33 | 8,941; 8,941 ms | 318 ms | 29 |
| `zone` | 66 of 200 | 6.6 s | 1.44 | not known | 163 ms | 28 |

The stalls miss the 200 ms, on a machine that is nearly full. At 350 the busy clients waited 1.9 s even at rest, probably for their own process; no other client waited over 1.1 s.
`status` took 0.4 s, and at 200 the pause cost 0.8 MB.

**At 500, `warn` fails on 32 cores.** The fleet comes up in two minutes, but the drain of 84 fills the machine and misses its deadline.

### The roll

`--control` has the same clients and as many boots, but no handoff: 25 gateways are drained before any client connects, and only those are rebooted.
A wait that the control shows too comes from the machine.

`--reserve-cores N` sets cores aside for the store and the fronts' daemons, in place of machines of their own.

These are single runs on Linux 7.3 and 32 cores. They are of older builds, and the last is from before [the store's records were made smaller](../decisions/steering-changes.md).

| | 8 gateways and 40 fronts, all rolled, behind two BGP routers and a firewall | 500, `--reserve-cores 6` | 500, earlier | target |
|---|---|---|---|---|
| connections | 8,000 | 500,000 | 500,000 | |
| **lost** | **0** | **0** | **0** | 0 |
| time to roll | 178 s | 342 s | 342 s | |
| moves per connection | 2.0 | 1.10 | 1.05 | 1.2 at 500 |
| steering delay, p50 | 9 ms | 89 ms | 95 ms | |
| **steering delay, p99** | **32 ms** | **815 ms** | **2,152 ms** | **250 ms** |
| **a client's longest wait for an echo, p99** | **4 ms** | **2,862 ms** | **349 ms** | **200 ms** |
| the store sends, for each drain and reboot | 2.2 MB | 3.0 MB | 9 MB | |
| a front's peak memory | | 78 MB | 74 MB | 128 MB |
| handoffs aborted | 0 | 322 | 2 | |

- **Both targets are missed at 500, and the clients' wait is worse than it was.** The fleet uses 17 cores at rest, and the gateways and clients had only 26, on which 25 gateways
  also boot at once. That is our guess at the cause; it was not traced. A build ran beside it for one minute of the six.
- **On slower machines the roll stops,** since the store gets too little CPU to answer. The present build [has run only on those](../bugs/U3-the-roll-of-500.md).
- **Steering delay** runs from the target's taking over a bucket until the last front steers by it. Each write of new claims counts once, by its oldest commit.
  No client waits for it, since the source forwards meanwhile. At 500, the first front had heard after 267 ms at p99.
- The store's figures are all that it did during the roll, over the number of gateways.
- **A drain here is 1,000 connections, not 60,000.** A longer drain writes more often, up to 40 times a second on each side, and every front
  gets the claims that each of the target's writes adds. `--per-gateway` and `--within` show that.
