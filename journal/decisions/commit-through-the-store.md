# Deciding alone, against committing through the store

## The problem

We had [chosen](commit-protocol.md) by argument that the source decides alone. The argument was that a quorum write would lengthen
every freeze, and that a failing store would strand frozen connections. So we built the other design, and ran both.

| | commit |
|---|---|
| **alone**: one write to the source's gate | `8432490ba065` |
| **store**: a record in etcd, then the gate | `6f73ef7053f6`, removed by `1eded170e004` |

## The other design

With the vote in hand, the source creates the handoff's decision record by compare-and-swap. Only when the store answers does it flip
its gate and tell the target. A target that has heard nothing 100 ms after its vote proposes an abort, and obeys whichever record
stands. So does a restarted agent that finds a fenced handoff. Each proposal has its own goroutine, apart from the holdings, and goes
straight to the leader. With no answer in 50 ms it goes to every member, and again every 50 ms.

It leaves these out:

- **Records are never deleted.** That spares it some writes. It is also hard: a late proposal could create a deleted record again.
- **A store that is wiped or restored** during a handoff may give the two sides different answers, which could mean two senders.
- **A target discards when its source is buried**, without a last look at the record. It has nearly always looked long before.
- **New handoffs still start** while a proposal is unanswered, until all eight are waiting.
- The transcripts and the simulation do not know of proposals, so their tests fail at that commit. It had no chaos run, and no version of its own.

## With nothing failing

60,000 mixed connections through the burst, with three stores, on an otherwise idle 32-core virtual machine, alternately. The stores
share one disk, whose fsync took 0.6 to 1.0 ms, and no distance parts them. That flatters the store. Every run checked every byte, and passed.

    scripts/commit-bench.py bin/relay none --seed 21    # the script is in 6f73ef7053f6, and runs either build

Times are in ms unless marked. A freeze runs from the first yield to the source's commit. Stall is that of the connections that moved.

| seed | design | freeze p50, p99 | of it in the store | p99 stall | control | longest | drain, s | store writes |
|---|---|---|---|---|---|---|---|---|
| 21 | alone | 19.7, 45.8 | | 99.2 | 135.6 | 159 | 9.07 | 1,188 |
| | store | 21.2, 39.0 | 4.0, 12.1 | 75.7 | 55.0 | 105 | 9.31 | 2,356 |
| 22 | alone | 19.2, 43.1 | | 85.7 | 53.3 | 136 | 7.14 | 974 |
| | store | 22.2, 42.1 | 4.3, 12.8 | 89.1 | 58.2 | 128 | 10.65 | 2,481 |
| 23 | alone | 19.1, 43.8 | | 81.0 | 51.2 | 121 | 6.40 | 901 |
| | store | 20.6, 41.9 | 3.6, 11.3 | 64.3 | 49.7 | 100 | 7.33 | 2,040 |

The host took time from the first run, as its control shows.

**We had guessed that the quorum write would show in p99. It does not.** The store's p99 was lower in two pairs of three. The write
costs 4 ms, but the [governor](pace.md) holds freezes near 30 ms by slowing down, so the price is paid in drain time: 9.3 s against 7.1 at
the median. A slower drain also loads the hosts less. We did not run the two at one pace.

## When the store's leader fails

The same, with the leader's power cut a second into the drain (`kill` in place of `none`).

| seed | design | p99 stall | control | p99.9 | longest | over 200 ms | clients' timeouts | drain, s |
|---|---|---|---|---|---|---|---|---|
| 24 | alone | 82.5 | 95.2 | 106 | 126 | 0 | 0 | 8.49 |
| | store | 91.5 | 81.5 | 753 | 1,013 | 279 | 64 | 14.94 |
| 25 | alone | 64.9 | 68.1 | 79 | 112 | 0 | 0 | 6.63 |
| | store | 91.2 | 63.1 | 810 | 1,074 | 303 | 65 | 12.17 |
| 26 | alone | 73.7 | 61.2 | 85 | 94 | 0 | 0 | 6.16 |
| | store | 70.2 | 54.8 | 868 | 977 | 317 | 75 | 8.29 |

The host took time from the store's runs at seeds 24 and 25, so trust the last pair's drain times most.

Whatever is in flight stays frozen for the election. At 60,000 that is under one connection in a hundred, so the bench still passes. On a
smaller gateway it fails. These runs were on a busy machine, with `--round 4s --window 12s --within 8s`; the pauses had `--capture` too.

| leader | connections | seed | alone: p99 (control), longest | store: p99 (control), longest | store: over 200 ms |
|---|---|---|---|---|---|
| killed | 8,000 | 1 | 15 (12), 16 | 1,177 (11), 1,556 | 231 |
| paused | 2,000 | 1 | 15 (22), 18 | 667 (15), 917 | 74 |
| paused | 2,000 | 2 | 52 (12), 60 | 1,273 (10), 1,461 | 96 |
| paused | 2,000 | 3 | 12 (11), 12 | 901 (10), 1,163 | 86 |

Neither design lost a byte or a connection. A shorter election would shorten these stalls. With no majority, which we did not run,
they would last as long as the outage: a source that has proposed may not abort.

## When the source fails just after the vote

One handoff of 40 connections, with the source stopped at a chosen step, three times or more each. This is
`test/crash/vote_test.go` in `6f73ef7053f6`.

| the source has | and loses | alone | store |
|---|---|---|---|
| the vote, and has not decided | its power | all 40 lost | all 40 lost |
| | its agent, for 3 s | all wait for the agent | all wait for the agent |
| decided, and not told the target | its power | all 40 lost | **all served in 0.1 to 0.23 s** |
| | its agent, for 3 s | all wait for the agent | **all served in 0.1 to 0.23 s** |

Here the store is better, though by less than it looks. In both designs the connections are safe once one message has left the source:
the `Decision` in one, the proposal in the other. Each is sent as the vote arrives. The store closes the gap after the decision by
deciding later. And a source that loses its power loses every connection that has yet to move, whichever way it commits.

Waiting for the agent took 3.1 to 3.6 s, or 6.5 s if the agent came back just after the clients' retransmission. In 3 runs of 83, on a
busy machine and in both designs, it took 13 or 27 s. Those are later retransmissions. The agent was [slow to start](../bugs/slow-restarts.md).

## The choice

The source goes on deciding alone. On a good day clients cannot tell the two apart, and the store's drain was longer in all six pairs, with
about twice the writes. When a store fails, which Relay is meant to shrug off, the store's design stalls some 300 clients for a second. It would
also make one sender depend on the store's disks, where today a wiped store costs only time.
