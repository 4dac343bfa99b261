# How a Tidewater subscriber resumes

A subscriber must get each message once and in order while its connection moves between gateways that hear the backbone at different
times. Sixty thousand move together, some have megabytes of backlog, and any may have a request in flight.

## A number travels, not a queue

These were weighed on paper; only the last was built.

| option | why not |
|---|---|
| a backbone consumer per connection | 60,000 calls to the backbone inside the stall, which is the reconnect storm again |
| carry the queued messages | up to 4 MiB per connection inside a freeze; and it does nothing for messages that the source has not heard yet |
| **carry a number per topic** | chosen |

Each worker follows the whole stream and keeps its last 32 MiB. A target that is ahead replays from there. One that is behind ignores
messages up to the number. One whose history is too short fetches from the backbone, and says `ERR slow` if that is too short too.

Leaving the backlog behind took two more things, and a test fails without either. `TCP_NOTSENT_LOWAT` keeps it out of the kernel.
And the writer must stop when the move is asked for: `Write` no longer blocks then, and without that check a connection that
read nothing was given 4,193,146 bytes.

## Requests in flight

A move waits for no request but a login's one call to auth. A `PUB` is unread and done again on the target, under an ID made from the
connection's byte count, which the backbone recognises. Pipelined `PUB`s stay in order because a link to the backbone never
reconnects: it carries a prefix of what was sent, and the next link starts the batch again.

The cost showed in a test that moved its clients back to back, faster than a round trip to the backbone. They stayed correct but
barely advanced: 3,200 `PUB`s took 8 s. That test now moves them every ten replies. A real fleet does not move one connection that often.

`SUB` and `UNSUB` ask the backbone for its latest number and wait for the feed to reach it. Without that, a lagging gateway delivers
messages from before the `SUB`. Requests that wait together share one round trip.

## Speed

These runs used a throwaway load on loopback, on 32 shared cores, once each unless a range is given. Other work was running,
so only large differences mean anything.

**The feed.** The first version had NATS send each message to each worker. I expected the cost to be parsing; it was waking up.
With 32 workers, no subscribers and 8,000 messages a second:

| broadcast | workers' cores | backbone's cores |
|---|---|---|
| every message | 13.1 | 3.4 |
| at most every 1 ms | 7.5 | 2.2 |
| **at most every 2 ms** | 6.8 to 10.2 (the latter while profiled) | 2.2 |
| at most every 4 ms | 5.9 | 2.1 |

More than half of what remains is on the 8 workers that took the `PUB`s. A message after a quiet spell still goes at once.

**The fan-out.** 60,000 connections on 8 workers, 206,000 deliveries a second, the hottest topic on about 30% of them. They logged
in and subscribed in 1.0 to 2.0 s, and then cost 10 KB each, everything included.

| writers, of processors | `PING` p99, ms | a connection's worst delivery, p99, ms |
|---|---|---|
| a goroutine per subscriber, 2 | 22.6 | 51 |
| a goroutine per subscriber, 4 | 12.1 | 64 |
| a goroutine per subscriber, 8 (busy machine) | 14.5 | 62 |
| 4 of 8 (busy machine) | 9.8 to 16.2 | 88 to 119 |
| 2 of 2 | 15.4 | 64 |
| 4 of 4 | 7.4 to 9.0 | 57 to 68 |
| 2 of 4 | 6.4 | 75 |
| 8 of 8 | 6.5 to 9.0 | 30 to 64 |

A few writers do not deliver sooner than many, as I had hoped. They do keep requests, and so handoffs, from queueing behind a hot
topic, most of all when a processor is left over. So there is one fewer than there are processors. That exact setting was not measured.

At four times that rate, all published on one connection, the machine was saturated and deliveries ran 3 to 4 s late. The likely
cause is that a connection has at most 128 `PUB`s, or 64 KiB, in flight. A busy publisher should use several.

With the collector off, the worst delivery's p99 was 37 to 54 ms, against 45 to 64 with it on, for 1.75 times the memory. That is within the
noise, so it is left alone.

In the mixed 60,000-connection bench, a little over half of Tidewater's time is in the `write` system call, which in the lab also
carries the packet to the client.
