# The unit of steering

## The problem

Forty fronts must agree, nearly, on where 30 million connections live, while thousands move each second. The sizes were
known, so this was settled by arithmetic, and only the winner was built.

| unit | state on each front | updates for one drain | why not |
|---|---|---|---|
| a connection | 30 million entries of 48 bytes or more: over 1.4 GB | 60,000, to each of 40 fronts | every connect and close is an update too |
| a gateway (consistent hashing, with daisy chains) | tiny | one | it moves all or nothing, so it cannot shed part of a hot gateway, and the old owner must stay on |
| **a bucket of about 30 connections** | 2^20 entries of 8 bytes: 8 MB | about 2,000 claims, in a few dozen records | chosen |

Measured since: a front's program steers 1.1 to 1.2 million packets a second on one core with 2^20 buckets (`datapath.md`).

A bucket is a keyed hash of the 4-tuple, so clients cannot crowd into one. A claim is a bucket and an epoch, and the highest epoch
wins. That makes the fronts' merge commutative, and is why `--steering-skew` needs no protocol of its own: late, repeated and
reordered updates all end in the same table.

## What it costs: stragglers

A bucket moves whole, but some of its connections cannot move just then: a handshake, an application that is slow to yield, a
socket with megabytes queued. We weighed three answers.

- **The bucket waits for them.** One slow client then pins 30 others, and under constant arrivals a bucket is never quiet.
- **The new owner passes on whatever it has no socket for**, as Beamer does. A SYN cookie has no socket anywhere, and a repeated SYN
  would be answered by both hosts, with two sequence numbers.
- **List them.** The list travels with the bucket, and the owner forwards exactly those flows. Chosen.

Listing needs to know every flow in a bucket within a freeze. The kernel can only list all of a host's sockets, and not cookies.
So the gate notes each SYN-ACK before it lets it out, workers report what they accept and close, and the agent keeps a ledger.

Two things came out simpler than the starting design had them.

- It had a "deliver or drop" mark on packets forwarded to a holder. None is needed. A holder keeps its route until the owner
  has acknowledged, and after that a late packet follows the bucket's route back to the owner, which now has the socket.
- It had separate messages to release a straggler. A follow-up is instead an ordinary handoff that says "these come to you, and I
  still hold exactly those". Ending, moving and rebooting are then one case. The owner sends `Recall` every second while it lists
  any, so a holder never has to look up where the bucket went.

The list lives with the owner, so at first stragglers on healthy holders were lost if it died. Now its [heir asks them](heirs.md).
