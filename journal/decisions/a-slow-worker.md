# A slow worker

## The problem

A source gave its workers 20 ms to yield, by the wall clock. Those that missed it became stragglers, and followed one bucket at a time.
After two misses each moved alone. So the less CPU a gateway had, the more a move cost.

The test: a gateway's agent and worker share one core, and are stopped for 90 ms of every 100. It has 1,000 clients, each sending four lines a second.
Serving them takes about 6% of the core, of the 10% that there is. Each row is one run, on a machine that was busy with other work.

| build | `drain --within 30s` | aborts | longest wait of a client |
|---|---|--:|--:|
| before | 53 moved in 30 s | 49 | 3.7 s |
| the clock stops for up to 0.5 s | 170 in 30 s | 8 | 2.2 s |
| and follow-ups take several buckets | 376 in 14 s, when the run was cut short | 0 | 1.7 s |
| and a slow worker gets 2 s, and its connections are not made to move alone | all in 17.2 s, which is the pace asked for | 0 | 1.3 s |

With the last build, `--deadline 15s` took 8.0 s (longest wait 2.8 s). Flat out it took 1.5 s if only the worker was throttled, and 2.0 s if only the agent was.

## The decision

**The yield's clock stops while a poll of the worker is out.** A link keeps order. So the poll waits behind the Yields in the worker, and its answer waits behind
the agent's inspection of theirs. If it comes back at once, only handlers are late, and they get 20 ms as before. The first poll goes after 5 ms, so a quick handoff sends none.
Workers already answer polls, so their protocol is unchanged.

- A worker that is silent for 0.5 s is taken to be stopped, and is not waited for again until it answers. One that has answered late in the last minute gets 2 s.
- If another worker's connections are already frozen, the clock stops only for a worker that is still answering, and only in the first 40 ms.
- A tick says how late it is. The time for which the agent did not run counts neither against the yield nor against the vote. Nor does a slow dump.

**A follow-up takes up to 32 connections from the buckets of one owner,** and eight run at once. A refusal names no bucket, so after any failure each bucket tries alone.
That also serves an owner of the last release, which refuses such an offer as malformed. Buckets take turns: before, eight that kept failing could take every one.

## Options that were not built

| option | why not |
|---|---|
| a plain 60 ms | The throttled worker needs 400 to 1,000 ms, and every stuck handler would cost its neighbours 40 ms more. |
| extend the deadline at each answer | Handlers that finish slow requests one after another look like a slow worker, and the first would stay frozen until the last. |
| poll first, and yield only after the answer | It adds a round trip to every handoff, and the Yields then wait in the same queue again. A connection is not frozen until it yields anyway. |

## Wrong guesses

- That a worker which runs every 100 ms answers within 200. It read its link 400 to 1,000 ms late, probably behind its clients' goroutines. Half a second was not enough.
- That the pace would need changing. Its window does narrow to one, but it opens again once the drain is behind its schedule.

## What a review found

One of three workers was paused or throttled in eleven drains of 900 checked clients, on a busy machine. The longest echo of the other two's clients was 99 ms, against 63 ms in a drain with no fault.
Six of those drains had `--deadline` and `--evict`, and none evicted anybody. But a healthy worker's clients can be frozen for 170 ms if a target fails, where the promises said 130. That is by reading: no run reached it.

## What is left

- Follow-ups have a fixed bound. They do not share the drain's window, or give way to bursts.
- A transfer between workers still goes by the wall clock, and so does a target's wait for its workers.
- The pace does not count bytes on the link.
- The effect on a drain of 60,000 was not measured.
- `TestAGatewayWhoseWorkersAreThrottledEmpties` sets no time, so the old code passed it too, more slowly. It shows that nothing is lost. The core's tests hold the rules above.

## At full size

Runs in turn on an otherwise idle machine; [the measurements](../../docs/measurements.md) have the commands. Other fixes landed between the two builds, so this is not the change quite alone.

| 200,000 on 15 s' notice | left at the deadline | time, s | stolen, s |
|---|---|---|---|
| before (a6eaf6d2) | 50,535; 16,423; 29,777. The last two drains named them as stragglers | | 14, 4, 2 |
| after (6aae8b4c) | none | 13.1, 12.7, 13.3 | 10, 5, 10 |

| 60,000, steady | time, s | p99 stall (control), ms | µs a move | stolen, s |
|---|---|---|---|---|
| 63ae1b46 | 10.3, 7.0, 5.2 | 73 (69), 57 (27), 58 (27) | 582, 525, 541 | 40, 7, 0.6 |
| after (477b00e0) | 10.1, 6.7, 4.3 | 99 (32), 71 (32), 61 (25) | 660, 542, 470 | 19, 5, 0.4 |

So an ordinary drain is no quicker that we can show, and its stall was longer in each pair: a handoff now waits for those that it used to leave behind.
Two earlier sets, from before this change, had 42 to 840 s stolen in 11 of 12 runs. They took up to 15.8 s with a p99 of up to 712 ms, and one of 63ae1b46's did not end in 120 s.
