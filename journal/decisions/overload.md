# Overload

We went through every queue and map, and then starved real fleets (`test/e2e/overload_test.go`). The bounds are in
[docs/overload.md](../../docs/reference/overload.md). Times are from a shared machine with a load average over 100, so read them roughly.

## What had no bound

Snapshots' bytes, on either side and in calls that outlive an aborted handoff. Handshakes over all buckets. Flow routes
between an offer and its `Prepare`, which could have filled the gate's map and stopped the agent. And the target's count of
descriptors forgot a handoff as soon as its sockets were made, which is just when they are in use.

A source cannot know sizes at the offer, since nothing has yielded. So a target reserves the most that a shared handoff
may bring, and weighs the `Prepare` again before it touches anything. Only a big connection, moving alone, can be refused that late.

## Running out unawares

Refusing at a known limit worked at once. The two failures came when a process had fewer descriptors than it believed,
and both were in recovery, which needed the very thing that had run out.

- A worker with a full table lost its link, and a minute later the fleet's count of connections was still wrong. Greeting
  an agent took a duplicate of the listener and of each parked socket. It now sends the originals, and keeps the link's
  descriptor between tries.
- An agent with two descriptors to spare could not receive a batch of parked sockets. It dropped the link, and the
  next link sent the same batch. Its clients stalled until the test timed out. Parked sockets now travel and are settled one at a time.

Our first version of these tests starved nothing: with 4,096 buckets and 100 connections, a handoff carries about one.
The test now fails unless a counter shows the shortage.

## A SYN flood

Each half-open connection is a straggler for ten seconds, so we expected the drain to take that long.

| buckets | | SYN cookies | request sockets |
|---|---|---|---|
| 4,096 | at first | 23 s, 7,026 handoffs | 42 s, 14,112 handoffs |
| 256 | expired half-open sockets are ended | 10.4 s | 10.3 s |

The rows differ in two things, so they do not measure the fix alone. Most of the first is one follow-up for each bucket
whenever one of its handshakes expires. Request sockets made that worse: each repeats its SYN-ACK for a minute, and one
that came after we had written the flow off began a new ten seconds.

When the ledger is full we could stop moving buckets, or forget handshakes. Stopping would let anybody with a flood
block every drain. We forget, and count it. The price is a reset for a real client that is in its handshake just then.
[Later](slow-handshakes.md) we made that the oldest handshake, not the newest.
