# A slow store gets less work

**The problem.** After one timeout every front read every claim again, and every agent listed the members four times, joined, wrote its holdings and took a new lease.
So a store that was slow got slower. That stopped a roll of 100 gateways, and failed 31 of 50 drains at once.

The reload had a reason. It is how a daemon noticed that a backup had been restored, and then written to until its revision looked new enough.

## Going on with the watch

| how to know that the history is the same | |
|---|---|
| do not ask | A prototype did that. A restored backup would leave a front with claims that the store no longer has |
| keep the old check, and skip only the claims | It lists every member for every daemon, which grows with the square of the fleet |
| compare etcd's cluster ID or term | A copied disk has the same ID, and may reach the same term |
| watch again from the last event, and expect to get it again | At rest that event has been compacted, so a fleet at rest would always reload |
| read the store as it was at our revision: the number of keys, and those written last | Chosen at first, and wrong. See below |
| compare every key and value | Exact, but it is the reload's bytes |
| go on only over a TCP connection that has lasted | Exact and free, since a restore restarts the member. But a cut of 2 s ends every connection, and all would reload |
| **write a random stamp with each change, and look up the last one at our revision** | Chosen. The answer is one key |

**The first choice sampled.** We argued that a history which parted from ours lacks our last write. A second reader, a model, showed that a removal leaves no key to compare, and we added a look-up for the last removal.
But two histories can differ in the middle, and end with the same writes at the same revisions. Two cases of `TestAFollowerReadsEverythingAgainOnlyIfItsHistoryIsGone` do that. In one, the follower went on with a gateway as draining
that the store had as drained; in the other it never got a claim. Both failed before the stamp.

A store that has our last stamp has the write that brought it, and so all before that. Any later write would have replaced it. So nothing is sampled, and the follower no longer keeps a copy of every record.
It costs one small key in each write that somebody watches. Daemons of 63ae1b46 write none: a follower whose last change has no stamp reads everything, and the count of keys shows their writes in another history.
etcd walks the keys under the prefix for that count, so its CPU after a pause is still daemons times members, though the bytes are not. The count can go when no such daemon can be left.

**etcd's client had the same hole.** It resumed a watch by itself after a short break, with no check. The follower now uses the gRPC stream, which ends with its connection, and opens it before it checks.
Any difference, or a compaction, leads to the reload with its checks. etcd's signs of life carry the revision forward, so it is not compacted while the daemon is in touch.

## The rest

- A read that gets no answer does not make an agent join again. A write still does, since it may have landed.
- A lease is replaced only when etcd says that it is gone.
- Retries back off from 0.1 to 0.5 s, with jitter. Longer would use up a drain's notice after an election.
- A front keeps its digests as it steers, and scans only when its kernel has taken a claim by itself.

## Figures

A lab with 2^20 buckets and no clients. The store is paused for 4 s, and its link's bytes are counted from then for 12 s. One run each, on a busy host, so trust the bytes and not the CPU.

| build | gateways and fronts, each | 12 s at rest, MB | 12 s with the pause | more than 8 s at rest | a front at rest, ms/s |
|---|--:|--:|--:|--:|--:|
| 63ae1b46 | 40 | 1.38 | 178.8 | 177.9 | 96 |
| this | 40 | 1.63 | 1.32 | 0.23 | 36 |
| this | 20 | 0.82 | 0.66 | 0.11 | 32 |

The changes were measured only together. The CPU is the digests' gain, since nothing else here runs at rest. We did not trace why the store sends 18% more at rest.

**Not done.** Every agent still watches every member's record, so a roll's events grow with the square of the fleet.
