# Buckets and tables for a million

**The problem.** A bucket moves whole, and their number is for good. `init --fleet-size` assumed 60,000 connections on each gateway, so a gateway of a million had 488 in each bucket, and nothing told its operator.

**Buckets.** `--connections` gives one for every 32, and at least 256 for each gateway, so that loads can be evened out. A handoff's fixed cost is what argues against fewer connections in each, and the freeze against more.
`setup` does not create the fleet, so it passes the figure to the `init` that it prints. `doctor` warns above 500 in a bucket.
It goes by the whole fleet. By each gateway's own count it would warn at the end of every drain, when one bucket is left beside thousands of stragglers.

Splitting a bucket was not built. The number is in every front's and gate's pinned array, in the egress addresses' rows, and in every claim in the store.

**The gate's tables.** We read each for a bound that a million would pass.

| table | room | at a million |
|---|--:|---|
| `waiters`, a dead gateway's clients on one successor | 131,072 | Too small with under eight successors: the rest were not told until they next sent. **It is now the trie `waiting`, of 2^20** |
| `flows`, the stragglers | 400,000 | Kept. Past it a handoff is put off until stragglers have followed, which costs time and no client |
| `ended` | 2^20 | Kept. It follows how many connections end in two minutes, not how many are open |
| `destroyed` | 131,072 | Kept. A socket that moves in the ordinary way leaves no note there |
| `traffic` | 131,072 buckets | Enough for four such gateways' buckets on one |
| the front's `fallbacks` | 16,384 buckets | Kept. Only buckets that have stragglers need one, and only while their owner is late |

A larger hash map takes 16 MB on every gateway, and a map of another size under the same name would cost each node a reboot, both to upgrade and to go back.
A trie takes nothing while it is empty, which also saves the 2 MB of the old map. The new agent empties the old map into it. A node that goes back in the middle of a failover forgets its waiters, who are noted again when they next send.

**Not measured:** a failover of a million. The agent reads every waiter at each look, with a system call for each, so that look will take a second or two.
