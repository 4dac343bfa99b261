# A store for thousands of gateways

**The problem.** After [the planner](one-planner.md), 2,000 stand-ins were to join, roll and lose a sixth, and a roll's bytes were to grow at most five times from 500 gateways to 2,000.
The stand-ins only wrote modes and claims. They now boot, take turns, drain and fail with the daemons' own calls and real planners, and we followed the profile.
Every run had the stand-ins and a store of three on the same four cores of a busy machine. Counts and bytes repeat well. Times differ by a third or more between runs.

## What we found

| cause | how we knew | the change |
|---|---|---|
| A follower passes each renewal of a lease to the leader by HTTP, and over our Unix sockets etcd reuses few connections, by our reading two. So most renewals cost both members a TLS handshake | 20 of the store's 54 points of CPU at 1,000, with all renewals in step; 12 of 42 at 500, out of step | the door keeps 64 connections for renewals |
| A boot read all the members about nine times, a drain once for each round, and each of 19 planners once for each reboot in a roll | counted in the code | a connection keeps its last listing, and asks only for what has changed. The stamp proves the history, and the count of keys shows a deletion. A glance looks only where a record has changed |
| Every agent sorted the fleet at each change, to find its turn | 22 of the stand-ins' 48 points as 500 joined | it counts those before it |
| A census outlasts the turns of the next planners, and 15 of them wait alike | 15 censuses for the deaths of 166 | a planner announces itself with a conditional write, once for each failure |
| A front and every agent read the store before they applied any deletion of a member's key | read in the code | only a stamp's deletion can be a discard |
| gRPC follows small messages with pings, to size its window | read in the code | fixed windows |
| 84 changes of mode are 42,000 messages | the real store's CPU as 84 drains began | the door merges a burst for each agent |

| 500 gateways, one run each | 6ddb613d | ccdf12cd |
|---|--:|--:|
| all join | 26 s, 702 MB | 13 s, 445 MB, most of it the fronts' claims |
| the store at rest | 2.4 cores | 1.8; 2.5 with 1,000 |
| a turn of a roll | 2.4 MB | 1.3 MB |
| from a sixth's loss to its successors | 6.6 s | 5.8 s |
| their deaths | 5.5 s, 153 MB | 1.7 s, 27 MB |

The first column is of a first draft of the stand-ins, whose rest still had each boot's glance in it. **The changes were not timed one by one,** but for two.
The listing, the glance and the door's connections together took the store at rest from 2.4 to 1.7 cores, and the fixed windows then made no difference that we could see: 1.6 to 1.8.
With gathering, 84 modes at once were stored after a median of 344 ms, from 135 to 537. Without, it was 451 ms, from 367 to 670, in 16 bursts each. In whole runs its gain was within the noise.

## Misses

**2,000 did not join.** At about 1,400 the cores were full. Renewals then missed their second, leases ran out, and each failure made its daemon ask all three members again. We halved what that asking costs, and did not run 2,000 again.
At 1,000 the rest alone takes 3.3 of the four cores, and its profile is flat: system calls and wake-ups for four small requests from each agent in a second. We estimate eight cores for 2,000, stand-ins included.

**A roll's bytes still grow with the square: about 12 times, extrapolated.** A turn costs 1.33 MB at 500 and 2.13 MB at 1,000. That fits 1.95 KB for each gateway in the fleet, and a part for the buckets that shrinks.
The 1.95 KB are five changes of about 340 bytes, which every agent is sent, and one listing at the boot. At 2,000 a roll is then 8 GB, or under 3 MB a second in 49 minutes.

| design | |
|---|---|
| An agent hears only of failures, and catches up when it has work | Estimated at 8 times, since each still reads each record once, and once more at its boot |
| The fronts pass the members on | The store's bytes would be linear, and the fleet's not. A front could then lie about records that the door keeps it from writing |
| An agent keeps only addresses, the failed and its partners | The only linear one. The gate, the balancer, a drain's shares and the restoring of a lost store all use the whole list, and every writer must change. Not built |

So `store.Ordinary` keeps an agent's code from a census, but not from the members. Each agent still has a planner of last resort, and one whose pins were removed reads a census.
A gateway that has just booted may also have its turn in the middle of a failure: ordinary agents read 0 to 2 censuses in each run.

**Steering misses its 100 and 250 ms on these cores,** with 203 and 348 ms at 500. The first front had each claim after a p99 of 142 and 249 ms, so most of that is the store's write on full cores.
A front's round takes 1.6 ms with 84 of 500 lost, and 8 ms with 333 of 2,000 (`BenchmarkAFrontsRound`), beside the claims. It scans every bucket only as it starts, to skip a missing gateway, and while other fronts send its kernel their claims.

## A successor that does not take its share

The share came after 8.1 s, where 0.2.0 took under 7.2. We had blamed the wait for the bypassed gateway's proof. But the planner also left the work to those before it at each of its steps, though they had done nothing.
One that has acted now goes on at once, until another writes. The test has its 7.2 s again.

## Wrong guesses

- We asked for the changes in a nested transaction. etcd sends any such through the log, though it only reads, and the old glance had done so too. A test of stale reads showed it.
- Our first glance read the members and the holdings at two revisions. A gateway that joined between them looked dead, and a mass boot caused censuses.
- Stand-ins in one process renewed their leases all at once. `tick.Apart` gives each its own time.
