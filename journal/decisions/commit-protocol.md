# The commit protocol

## The problem

Two hosts must agree on who has a connection, while it is frozen, so every step is stall. Either may die at any step. Two
senders would corrupt the stream, and under TLS reuse a nonce.

## The choice: the source decides alone, with one write to its gate

The source is the only party that can make its own sockets silent for good, so it holds the decision. Every route of a handoff
points at one record in the gate, and the commit is a 4-byte store to that record. The record is pinned, so it outlives the
agent. The sockets are in the workers, so they do too. A reboot loses both together, which is why there is no fsync.

The other candidate was to commit in etcd, which would let a target finish alone when the source dies at the wrong moment. That puts
a quorum write into each freeze, and a store outage could strand frozen connections. We later
[built it and ran both](commit-through-the-store.md).

The price is the classic one: a target that has voted must wait for the source's word. It asks every 50 ms, and gives up only
when the fleet has buried the source.

## Details that took thought

**The target names the handoff.** With IDs chosen by the source, a repeated `Offer` followed by a repeated `Prepare` and `Decision`
replays a whole handoff. Epochs stop that for buckets, but a follow-up for stragglers has no bucket epoch to use up. A fresh ID in
each `Admit` makes every old message miss.

**Presumed abort, and presumed finished.** A source keeps a commit until it is acknowledged, so a query about an unknown handoff
is answered "abort". A target keeps a vote until its claims are stored, so a commit of an unknown handoff is answered "ack". Both
are only true of one incarnation, and so messages name the incarnation that they are for. Without that, a target that had rebooted
would acknowledge a bucket that it never claimed, and the source would drop the only claim to it.

**`Ack` waits for the store.** It could be sent at activation. Sent later, it means "you may drop your claim", and a drain needs
nothing more than its acknowledgements and one barrier. The wait is outside the freeze.

**An abort keeps the epoch.** The source simply owns the bucket at the epoch that the attempt used. A target that discards then needs
no memory of its earlier route: it points at the source, at that epoch, and is right.

**A vote can refuse single connections.** The starting design was all or nothing for everything, so one unreadable state would pin a
bucket for ever. Refused connections become stragglers. If all are refused the source aborts, and tries another target.

**Snapshots are aged without comparing clocks.** A restored timestamp must not go back. The target knows when it sent `Admit`, and the
source says how long after receiving it the dump began. The difference bounds the age from above, by one trip across the network.

**One state machine for the whole gateway.** Separate machines for each handoff would leave the ledger, admission and recovery in
the daemon, under locks and out of the simulation's reach. With one, "killed between any two actions" is the whole crash model.

**A commit can go round by the store.** At first a cut between the vote and the decision's arrival stalled those connections
until it healed. Now a source with no `Ack` after 200 ms marks its stored intents as committed, and a target that has waited
500 ms takes a census, as it does when the source is buried. The store only carries the decision, so no freeze waits for it.
The target believes a mark only on the bucket's highest claim, so it never activates what an heir has taken.

## Left out

An abort does not go by the store, since the target's waiting then stalls nobody. At first the commit of a follow-up
did not either, since it has no intent. Now [every late commit is stored by its ID](../bugs/H2c-a-target-that-stays-away.md).

## Considered and dropped

Using the store's revision as the epoch needs no counters. But a route has 29 bits for it, which a busy fleet would use up in
weeks, and a store that lost its disk would start again from one.
