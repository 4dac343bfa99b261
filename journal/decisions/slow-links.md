# Slow links

**Found by:** H2f, below: the seventh check of the promises.

**The problem.** The audit's `overloaded-link` drains two gateways that have 4 Mbit/s each. Drains ran for over a minute, with hundreds of aborts, and clients hung.
[Two](full-link.md) [entries](late-syn-acks.md) had left those aborts unexplained, and we had put the rest down to the overload.

That was wrong. With the same clients and links for a minute, and no drain, nobody hung. With the drain, a gateway that had 3 MB queued for its clients
sent 28 MB in under a minute, and had hardly fewer connections afterwards.

The deadline for a vote assumed that snapshots travel at 20 MB/s, and this link carries 0.5. So a handoff aborted while its snapshots were still leaving. Nothing
called them back, and the next attempt queued behind them. Relay's traffic has priority, so the clients got nothing, and their snapshots grew.
Doubling the deadlines did not help: any commit, even of empty buckets, set them back.

## The choice

The short deadline is there to notice a target that has stopped. The source's own socket can tell that from a slow link. If its segments wait in this host's queue,
or it has more to send and is being acknowledged, the link is slow. What is sent to a dead or paused target shows neither.

So while a Prepare's call lasts, the agent looks every 20 ms, and each such sign gives the handoff another second. The source repeats its offer meanwhile, which renews the
target's reservation. `TCP_NOTSENT_LOWAT` keeps snapshots from piling up in the kernel, where a commit could not pass them. On a link with room the call is over before the first look.

We did not build these:

- **Estimate the link's rate from how long calls take.** A busy or paused target would look like a slow link, and slow down a drain that has no such trouble.
- **Send snapshots in acknowledged pieces.** Behind a queue of 200 ms the first piece is late too.
- **Bound the bytes under way.** It needs the rate, and a single large snapshot would still never move.

| on a busy machine | before (one run) | after (four runs) |
|---|---:|---:|
| the first drain | 28 s, 198 aborts | 6.8 to 7.8 s, 0 to 3 |
| the second | killed at 60 s | 12.0 to 14.4 s, 0 to 9 |
| clients that hung | 133 | 0 |
| one snapshot of about 3 MB that needs 5 s | the drain fails | 5.2 to 6.0 s |
| 150 connections behind a `bfifo` at 100 Mbit/s, in 10 s | 22 moved | 150, in two runs |

**Left.** The drain still costs the clients time. In one run each, p99 stall was 17 s for those that moved, and 1.5 s over all clients with no drain.
A third of the first gateway's connections move to the other full link, since a drain does not know how full a target's is.

## A stopped target (H2f)

[The seventh check](../reviews/promise-check-7.md) showed that a stopped target does give such a sign: its kernel acknowledges until its buffer is full. That froze a handoff's clients for 1.2 s.

An acknowledgement now counts only if the peer's window has shrunk by less than half of what it acknowledged, which shows that somebody is reading.
Asking only that the window be open would not do: on plain sockets, a stopped peer's took up to six steps and 360 ms to close.

**Tests.** `TestAPeerThatReadsNothingIsNoSlowLink` lost its mark. `TestAPeerThatReadsWhatTricklesInIsASlowLink` is new, and guards the other side.

**Cost.** A target that pauses for over 130 ms in a large handoff now costs an abort and a second attempt, as in a small one. One that stops behind a link that really is slow still costs the second.

**Review: narrowed, and open.** The test's connection is new. On one that has carried a few hundred KiB, a stopped peer's kernel may still widen its window as data comes.
On plain sockets with real segment sizes, 4 of 300 stopped peers were taken for a slow link, and 21 of 150 with loopback's. The old rule took all 450. `TestAStoppedPeerWhoseWindowGrowsIsNoSlowLink` is expected to fail.

None of those gave a second sign, so we tried waiting for one. Behind a far bottleneck with a short queue, that missed the deadline in one transfer of six, where the present rule had missed none. A slow link is the more common, so it is not used.

We found no drain that the fix could make fail. A probe with both rules sent through a router's bottleneck of 1 to 50 Mbit/s, with up to 5% loss, to prompt and late readers. In about 100 transfers neither missed a first attempt's deadline.
At 300 kbit/s the new rule missed it in 4 of 8, and the old in none, though it gave nine tenths as many signs. No agents ran in that. By reading, each abort doubles the deadline, and a segment that waits in the source's own queue counts as before.

**Closed.** The choice was not only between believing the first sign and ignoring it. It now buys 100 ms, which is time for a second sign, and only that buys a second.
An attempt that follows a failed round believes the first. The cost is at most those aborts, behind a far bottleneck. `TestOneSignOfASlowLinkKeepsNobodyFrozenForLong` replaces the test that was expected to fail:
the two looks still give a sign, and what it checks is how long clients stay frozen.

## Large snapshots beside other clients

**The problem.** Thirty clients had stopped reading, with about 50 MB queued in all, behind an idle link of 200 Mbit/s. Their snapshots have Relay's priority, so they took the whole link, and 300 other clients stalled.

| option | verdict |
|---|---|
| fewer large handoffs at once, with rests between | By arithmetic, one snapshot of 4 MB still takes the link for 160 ms, and 640 at 50 Mbit/s |
| no priority for large snapshots | [Measured before](full-link.md): on a link that clients fill, 17 of 150 moved |
| pace the socket at a share of the link's rate | It needs the rate, and a low guess slows every drain |
| **take turns** | Once a peer's socket has had segments in this host's queue, and more unsent, at every write for 30 ms, all writers wait for that to leave, and 12 ms more |

| p99 stall of the others, ms; one run each, on a busy machine | before | after |
|---|--:|--:|
| 200 Mbit/s | 345 | 48 (the longest, 209) |
| 50 Mbit/s | not run | 182 |

**Cost.** Two `getsockopt` calls for each write to a peer. On a full link snapshots get about three quarters of it: at 50 Mbit/s, 64 MB need 10.2 s of the whole link, and missed `--within 12s`.
A bottleneck beyond this host is not seen, but Relay has no priority there either.

## The resets

A few connections got a reset from their new gateway in the millisecond in which they ended. They had received everything, and ignored it.
All had been starved while they closed, which leaves a socket in LAST_ACK with its FIN unsent. Activation sends that FIN, and a near client's ACK ends the socket at once.
The segment that we then forged to provoke an ACK found no socket. We got this from reading, and from the order of the segments; the capture does not see loopback.

Forging that no longer was not enough: one of three runs still had a reset, this time followed by more data. That was the resending of an overdue flight, whose first
segment lets the connection finish. Now nothing is forged in LAST_ACK, and four runs had no reset. Such a socket waits for its own timer if its flight was lost.

## A gap on the wire

The test of a full link failed once because a target "skipped" 25,704 bytes: exactly 18 segments. `tbf` cuts up a batch, keeps what fits, drops the rest, and tells TCP
that it took it all. With no Relay, a socket counted 5 segments as sent when the queue had taken 3. That is an ordinary loss, and the target has those bytes and resends them.

The judge was wrong to assume that a tap after the queue sees all that TCP numbers. Behind a full queue it now allows a gap of one batch, if every byte of it is then sent.
A second tap before the queue would not have done: a fence that is over a second old swallows a batch too, on purpose.
