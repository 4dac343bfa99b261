# Deadlines and eviction

**The problem.** A spot host gets 15 s. By reading, a drain could spend more than that before it moved anything: 10 s to list the store's members, 45 s to withdraw its host's front, 6 s on a first look at the targets and 6 s on a second, and 3 s on a silent worker.
`--within` was no help, since it spreads the work over 55% of its time. And a drain gave up after 3 s on gRPC streams that would have ended in 10.

**A deadline replaces every other patience.**

| before | with a deadline |
|---|---|
| look for targets, mark, look again | mark, then look once, at the members that the agent is watching anyway. It reads the store only if that finds none |
| the front, then the gateway; the store's members first | all side by side |
| stop after 35 s with no progress, or 3 s with no target that answers | go on. Only "no other gateway serves" ends it early |
| stop when a server closes what it is asked for | go on, since the rest are about to be lost, and exit 1 |
| give way to a burst for 5 s | for a fifth of what the fronts leave, and then aim to be done at half time |

The command keeps 150 ms to report, and gives the agent 150 ms less again, so that the agent's own account of what is left arrives. A shutdown's unit writes down its `TimeoutStopSec` as it stops, so there is no second number to keep in step.

"Quickest first" goes by what the ledger knows: connections for each bucket and stray. It costs a second round for the empty buckets, so it is used only when 3,300 a second would miss the deadline. Queue sizes and traffic are not counted. Its gain was not measured.

**Streams that will end.** The 3 s rule is deleted. A server that has not opted in now fails a drain after 35 s, as everything else does, and a dry run still names it in 3.

**Eviction** must never end a connection that could move, so it goes by the dry run's inventory, where workers and the kernel say what they would keep.

| option | verdict |
|---|---|
| whatever is left near the deadline | It would end a slow worker's, and those that a full target refused |
| only what is pinned for good | One endless request would still stop a roll. So a `Stay` is evicted too, but only when the drain has all but given up on it |
| ask the worker to close it | A server that has not opted in, or is on an open port, has no way to be asked |

**What failed.** The first version used the agent's usual way to destroy a socket, which fences it first. The drain reported five evicted, and clients that were waiting for an answer never heard. Eviction now lets the kernel's reset out.
And it waited out its deadline for any gateway that was down, so a fleet's last host would have taken five minutes to shut down. It now waits only for one that is serving and not dead.

**What a second reader found.**

| fault | now |
|---|---|
| Three gateways in one command evicted at three times the rate | Those that are not yet empty take turns by the clock. A fixed share would leave one gateway of a zone with a 167th of the rate |
| A request was evicted at half the deadline, or after 30 s of five minutes, though it would have ended and moved | It is evicted when the time left is what the rate needs, and a quarter of the limit, 5.5 s at most. The cost: an endless request holds such a drain for most of its time |
| A deadline that joined a running drain did not shorten the 30 s, and no wait allowed for a low rate | The earliest limit counts |
| A worker's last `Declined` stood though the request had ended, or the worker was paused since | Only a request that the worker lists at each look counts, and no other refusal counts while a worker is silent |

**A target that loses its agent.** Two drains of ten missed a deadline of 12 s. A late commit began the bypass after 2 s, but stragglers waited 10 s for their owner first, so as to outlast a restart.
We could have passed the deadline down to that timer. We deleted it: nobody is bypassed until its presence in the store has lapsed, which takes 3 s and already outlasts a restart.
That was wrong for a drain with no deadline. The check of the promises (round deadly, seed 665776) paused an owner, the drain went round it, and it took those buckets back when it resumed. Nothing was lost, but seven clients moved once more, unasked.
So the 3 s now apply only with a deadline, where that price is still paid. A pause of over 10 s has it too, as before. It has since been [narrowed](../bugs/X30b-after-a-bypass.md).

**A front with no daemon.** Its kernel was told of new owners only once a gateway was down, which at a deadline is too late. Now a gateway that is draining is enough.
With 2^20 buckets one pass took 40 s, so the buckets that changed in the last 8 s go every second, ahead of the rest. The drain still exits 1, since nothing confirms a claim.

**An owner that refuses stragglers** had 5 s, or 20 if it was only slow, before it was asked to pass their buckets on. Now it has at most a tenth or a quarter of the deadline.

**Faults at full size.** `relay lab bench --round 8s --window 8s --notice 12s`, with 60,000 connections through two bursts, and a fault 1 s into the drain. One run each, on an idle machine, with an early form of [the window](the-window.md).

| fault | drain, s | p99 and p99.9 stall of the moved (control's p99), ms | over 200 ms | stolen, s |
|---|--:|---|--:|--:|
| a target loses power | 5.1 | not judged: the bench counts that target's own clients | | 2.2 |
| a target's agent is killed, and stays dead | 7.0 | 139, 150 (153) | 54, which fits the one handoff that waits for that agent | 2.4 |
| a front loses power | 7.0 | 84, 100 (123) | 5, against 3 | 1.1 |
| a store of three loses power; it may not have led | 6.0 | 156, 173 (75) | 3 | 0.4 |
| a front's daemon is killed at the start | empty at 5.1; exits 1 | 66, 81 (72), with the power cut | 0 | 0.2 |

Stragglers whose owner loses power still wait for [the fronts to notice](../bugs/H2-a-target-that-dies.md).
