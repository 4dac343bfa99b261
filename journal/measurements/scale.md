# Rolling 500 gateways on one machine

The figures are single runs of `relay lab scale`, with 40 fronts and 25 gateways out at once, on 32 cores. Other work had from
4 to 18 of them in the runs at 50 and 125 gateways. [scale.md](../../docs/lab/scale.md) has the results.

## What to run

| choice | why |
|---|---|
| echo, not Tidewater | every Tidewater worker follows the whole feed, so 500 would measure the backbone. This was reasoned, not tried |
| each gateway is off for 10 s | a real reboot outlasts a burial, and burials turned out to be most of the store's work |
| buckets and connections grow with the fleet; fronts and drains at once do not | a drain is then the same size in each fleet, and any growth in its cost is the fleet's doing |
| the store's own metrics, and the fronts' logs | a watch would miss the reads, and a histogram on each front cannot say which was last |

## What grew too fast

**Barriers, with the square of the fronts.** We expected holdings to be most of the writes. But a drain and reboot cost 1,598 writes at 50
gateways, and only 11 of them carried new claims. Each front set a barrier when it first suspected the gateway, and another when it was dying, and
every front answered each. Now a front sets one only if there is none that is late enough, in one transaction (c32859a). For a burial that means
later than every member's record, which proves just what a new barrier would. For a suspect it means from the last half second, and so after the gate fell
silent. Writes fell to 183 at 50 gateways, and from 1,373 to 212 at 125. Limiting how often a front answers would have slowed every drain.

**A census by every agent at boot.** At 500 gateways the largest agent had been to 433 MB before any drain, against 62 MB at 50. An agent that
saw holdings of an incarnation which its members lacked took that one for dead, and read the whole fleet. It now reads the members again
first (dc8d8af). The largest agent went from 62 to 47 MB at 50 gateways, and from 78 to 51 at 125, and from 433 to 75 at 500.

**Work for each member, at each change, on each daemon.** A roll changes a gateway's record six times. That is linear for any one
host, but here all of them share a machine. These were found by profile at 125 gateways or by reading, and changed together:

| was | is |
|---|---|
| each agent pinned its memo again, 0.9% of the machine at 125 gateways | what a roll does to others is pinned within 2 s; the rest, and everything on a front, at once (bb7de14) |
| each front allowed every gateway's lease again, 0.5% | only those that changed |
| each front read every agent's presence 8 times a second while any gateway was off | only that of the gateways it accuses |
| each agent listed all holdings after each burial | after an empty estate, all but the first in line wait 30 s more, so one look serves many (8fa93d1) |
| the lab read `/proc/net/tcp`, which walks every connection on the host, 0.5% | it asks for the listeners alone |

We first had those agents not look at all. But one that has missed a whole life of that gateway would then never see its claims.

## The steering delay is the machine's

We expected the barriers to be the cause of the long tail. Without them it was as long: p99 went from 913 to 1,056 ms at 125 gateways.
All of that tail is in the roll's first two seconds, when 25 drains start together, flat out, with a hundred targets. The machine is then over 80% busy, and
the kernel gives the store no more than any one agent. Most of the delay is over before the first front hears, and the store logs single
requests that took 200 ms to apply. After the first wave p99 was 95 ms.

To test that, `--favour` gives the store and the fronts priority. At 125 gateways p99 fell to 73 ms, first wave included. The shortage only
moved: on a machine that other work kept two thirds busy, 449 handoffs aborted, and 6% of the clients once waited over 200 ms. None was lost.
At 500 it was the same, and stronger: p99 fell from 2,152 to 89 ms, 1,239 handoffs aborted, and 64% of the clients once waited over 200 ms. We put those waits down to
the priority, and did not trace them; the machine was three quarters busy on average. Cores set aside for the store might be a fairer stand-in.

Starting the drains apart would hide the tail, and change nothing for drains of 60,000 connections, which overlap anyway. We did not.

## What is left

- **Holdings are rewritten whole**, by both sides, for each handoff but at most every 25 ms, and every front gets each write. That does not grow with the
  fleet, but it does with a drain's length. Flat out, 1,000 connections cost 140 to 620 KB of writes. Spread over 3 s, in a lab of six, they cost 1.5 MB, which 40 fronts would
  make 60 MB. A source's withdrawals of its intents are not urgent and could be gathered up; records of changes alone would need a new version.
- Each agent reads one record for each burial, and hears of each change. So a drain's requests and bytes are linear in the fleet, and a whole roll's are quadratic.
- Pings are 160 a second for each gateway, and with the rest of the fronts' work took 2.2 cores at 500. Sampling traffic took 0.4, and the loops over 2^20 buckets
  in recovery about 0.05. Listing sockets at boot took 0.7, but only because all namespaces share one table.
- `lab down` still takes 45 to 60 s at this size.
