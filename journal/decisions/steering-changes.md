# Sending the fronts only what changed

## The problem

A gateway had one record in the store, with all its claims and intents. Each handoff rewrote the source's and the target's whole, about 10 KB each,
and all 40 fronts got every write. A drain of 1,000 connections made the store send 17 MB. Those records were replaced in 3c98f48.

## The options

Only the last was built.

| option | why not, or why |
|---|---|
| Claims go straight from a gate to the fronts | The shortest delay. But a front could then steer by a claim that no store has, and failover rests on the store knowing the highest epoch. |
| A key for each bucket | A million keys in each census, and a handoff would outgrow etcd's limit on a transaction. |
| Split each record by ranges of buckets | Small writes, but the fronts would still hear every withdrawal of an intent. |
| **A base and a log of changes; fronts watch the bases, and the claims that each change adds** | Chosen. Only the store's package changed. A source's writes no longer reach the fronts. |

The log is folded into a new base after 32 changes, or when one change is as big as the holdings. We first kept the bases from the fronts too,
and sent them the added claims beside each. That doubled a gateway's first write, and the largest fleets no longer fitted a stock etcd.

## Measured

`relay lab scale`, 40 fronts, 25 out at once, single runs. Other work kept 25 to 30 of the 32 cores busy, so **the times say little**. The bytes depend on that less.

| for each drain and reboot | 50 gateways, before | 50, after | 125, after |
|---|---|---|---|
| bytes that the store sent | 16.9 MB | 1.7 MB | 1.5 MB |
| bytes written | 403 KB | 159 KB | 86 KB |
| writes | 82 | 105 | 85 |
| moves for each connection | 2.0 | 2.0 | 1.4 |
| steering delay, p50 and p99 | 176 and 917 ms | 61 and 431 ms | 46 and 564 ms |
| clients' longest wait, p99 | 23 ms | 51 ms | 17 ms |
| connections lost | 0 | 0 | 0 |

The run of 125 had six cores set aside for the store and the fronts, which other work still used.

We also stopped the fronts reporting a drained gateway as silent during its grace period (1546fd1), expecting those reports to be most of the writes.
At 50 gateways the count did not fall: 93 without that, 105 with it. There 25 go silent in the same instant, and share a report.

## Not done

- **500 gateways were not run**, for want of a quiet machine. So the aim of 250 ms at p99, with clients under 200 ms, is not shown, and was missed at 50 and 125.
  Most of the tail was over before the first front heard: 502 of 564 ms at 125.
- Every agent still hears of each change to a gateway's record, and a drain reads all the members. That is about 200 bytes for each gateway and change,
  so a whole roll's traffic still has a small term that grows with the square of the fleet.

## Later: 500 gateways

One run of `45c49b6`, with six cores set aside, lost nothing. Steering took 815 ms at p99, where it had taken 2,152, and the store sent 3.0 MB for each drain and reboot, twice
what it does at 125. The clients' longest wait was 2,862 ms at p99, where it had been 349 with all 32 cores to share. So both aims are missed. [The table](../../docs/lab/scale.md) has the rest.
