# The store, and losing it

The keys are listed at the top of `internal/store/store.go`. All that a front needs is under one prefix, so one
watch delivers members, claims and barriers in order. Figures are from `go test ./test/faults -run Store -v`, on
a machine that was busy with other work. They are single runs.

## Holdings are one record per gateway

A key per bucket would be a million keys for each front to load, and a drain of 2,000 buckets would take 16
transactions at etcd's default of 128 operations. One record has one writer, so a compare-and-swap on its revision
is all the locking there is; its claims and intents change together; and a gateway can put it back in one write.
The price is that it is rewritten whole, so etcd must compact. This was reasoned, not measured against the other.

A claim takes about 4 bytes, and an intent as much again. So etcd's default 1.5 MiB request is enough for roughly
150,000 buckets on a gateway that drains. `relay init` first batched by count alone, and a stock etcd refused 2^20
buckets on 4 gateways. It now batches by size too. The package's tests use default limits, and also passed once
against Debian's etcd 3.4.23.

## One silent member

etcd's client takes its endpoints in turn, and one that is paused or cut off still looks connected, so every
third request would wait for its timeout. We keep a client per member, use one until it fails, and then race a
read across all of them. A drain and an undrain, begun just as one store of three was paused, cut or killed, took
0.3 to 3.4 s together in ten tries; a timeout is 2 s, and an election 1 to 2 s. Two more tries failed. In one the
whole machine stood still for 40 s. The other was a bug: a drain gave up if its first read of the members failed.
Likewise a drain that began just as the store returned could find that its only target had not reconnected yet.
Both now try again.

## Starting without it

The pinned identity has only a digest of the layout, and the gate's members have no names. So each daemon pins a
memo: layout, members, generation, and for an agent its mode. A file would outlive a reboot, which the maps that
it describes do not.

## A member with an empty disk

It may have voted before, so it must not take its old identity, and it cannot tell a wipe from a first boot. etcd
cannot be asked before it has a leader, so members report to each other on port 2381. They found a cluster only
when all of them say that they are empty. Their random words make the cluster's token, so no older disk belongs
to it. Otherwise the member is removed, added as a learner and promoted. Until it has applied the log its disk is
marked, and counts as empty.

With two of three wiped, the third could force a new cluster from its own data. But that may lack the last
writes, and would look whole. It sets its data aside instead, and the fleet restores the contents: one path, not
two. That took 1.8 s from the last restart, and about 1 s with all three wiped.

## Losing everything

Revisions start again, so every condition, barrier and progress report is tied to a random generation. A test
replays the same history in a new store, where each old revision would match. A watch on an empty store just
waits, so followers also read once a second. A revision that goes backwards means a backup was restored, and the
daemon that sees it empties the store.

Daemons that have all restarted do not see that, and the backup may show a buried gateway as alive. We feared that it would
stay fenced for ever, but the fronts' pinned lists of the condemned already had it condemned again. Fronts that have
rebooted have no list, so every daemon now repeats the verdicts in its memo when it reaches the store. One that finds a
burial missing empties the store, which lacks the heirs' claims too. Until one has come,
such a front renews the lease. So empty a store; do not restore it from a backup.

Once the store is empty:

1. Any daemon with a memo writes the fronts, then the layout and a new generation.
2. **Roll call.** Each daemon adds the members that it remembers. Of a gateway it writes only a name, an address
   and a mode: an old incarnation in that record would bury the living one. Each agent then replaces its own
   record and writes its holdings, if its gate has a lease. One that has none for 10 s starts again as if it had
   been buried. The coroners bury those that are silent. Nobody inherits.
3. **Adoption.** Every gateway is back or buried, so a bucket with no claim had a dead owner. It is claimed above
   the highest epoch that any front or gate reported, plus 1,024.

Until both are over no drain reports success, and the router admits no front. With every gateway up the store was
whole 0.4 to 1.2 s after it restarted. With one that died at the same time it took 9 to 9.5 s, nearly all of it burial.

A gateway that dies with the store takes its intents with it, and its last commit could reach the target after another
gateway had adopted the bucket: two senders. So a gateway's holdings also list the claims that it expects, it admits no
handoff from a gateway that is missing, and only it may adopt those buckets. Keeping such a target out of the roll call would
deadlock, since it gives up on a source only after a census. Refusing every handoff during the roll call made drains fail.
At first a mere reservation counted as expected, which [took buckets from the living](heirs.md).

The adoption once could end too soon. If a bucket's last owner died with the store, while the owner two moves back
still awaited its `Ack`, that old claim made the bucket look owned, and was then dropped. Now the adoption lasts
while any bucket's highest claim is under an intent that is marked committed.

The first plan had fronts write their tables back as the estates of the dead. That is megabytes from each front,
a stale table names the wrong owner, and a fleet whose fronts have rebooted has none. Only the epoch is needed.

## What is left

- An agent that is down while its gate still answers holds up the roll call, for its claims are unknown.

A member with an old disk has [an entry of its own](old-disks.md).
