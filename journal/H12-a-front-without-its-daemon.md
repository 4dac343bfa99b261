# H12: a front without its daemon sent new clients to a dead gateway

**How it showed.** With one front's daemon stopped, that front's share of a dead gateway's new clients waited, even after `relay dead`.

**Cause.** Only the daemon changed a front's steering.

**Fix.** Withdrawing that front was no answer: only its daemon can take down the links that BIRD watches, and a stopped daemon must move no traffic. So its kernel now takes signed claims from
another front, which sends them while a gateway is down. Claims merge by epoch in any order, so a late or replayed one is harmless. The runbook and `relay status` now name `relay remove` for a front that is off.

**Tests.** `TestAFrontWithoutItsDaemonSendsNobodyToADeadGateway`, `TestAFrontTakesOnlyASignedClaimWithAHigherEpoch`. `TestAGatewayThatAStaleFrontFeedsResetsNoneOfItsSuccessorsClients`
now kills the other front before it heals the stale one, which must stay stale.

**Cost.** A new signal, which a front of 0.1.0 does not heed. Up to 25,000 small packets a second, while a daemon and a gateway are both down. If only the front with no daemon can
reach an unheard gateway, that gateway's clients no longer get through by it. They wait, like those behind the other fronts.

**Still open.** A gateway that goes while the store is being restored gets no successor until it is back or dead, since nobody knows which buckets are its own.
`relay dead` ends the wait. `TestAGatewayThatGoesWithTheStoresContentsGetsASuccessor` is expected to fail.

**A fix that failed.** The restoring ended once the missing gateway was unheard, and the others adopted the unclaimed buckets when it could reset nobody. It counted as a holder of every inherited bucket, by its address alone.
Since an agent of 0.1.0 would reset its clients, that was done only for one missing gateway, among later builds. The test passed, and so did chaos. The simulation did not:

1. Buckets stayed quiet for ever, awaiting an incarnation that nobody had. Asking the store again when that gateway returns ended nearly all of that.
2. Then 17 schedules of 50,000 lost a connection. In the one that we followed, the new owner did not know the returning gateway for the holder that it awaited, and disowned its stragglers. Matching by address ended those.
3. Then 4 of 270,000 still failed: one lost a connection, one let a gateway be powered off too soon, and two left a bucket quiet. Those seeds pass without the change, but then take another course, so the faults may be older.

It was not kept, since the bug only delays new clients. Those four are what is left to explain.

**Review.** A second engineer tried it under keepalived, with the firewall, on shared hosts, with a paused front and across a loss of the store. It held, a stale front still held up a drain, and Linux 6.1 and 6.12 load it.
But claims stopped as soon as no gateway was down, and one that has rebooted forwards nothing: 14 of 120 new clients waited. They now go on until that front has its daemon
(`TestAFrontWithoutItsDaemonSendsNobodyToAGatewayThatHasRebooted`), which costs those packets for longer. The first test gave 120 clients 900 ms, and now sends them all through the stale front instead.

**H12c.** That fix signed claims with the hash key, which never changes. So any past holder of a certificate could steer a front. A check of the sender's address would not end that, since it can be forged.
Now each front has a key of its own (`bpf/claim.h`). Its daemon makes one when it starts, and every hour, and puts it in the front's record, so the others remember it across a loss of the store.
The kernel takes the old key too until the store has the new one, so the daemon may die at any point. `TestTheHashKeyAloneSteersNoFront` failed before; see also
`TestAFrontsOldKeyEndsOnlyOnceTheStoreHasTheNew` and `TestAFrontsDaemonReplacesItsKeyForClaims`.

The cost: a new field, a new map, and a write for each front each hour. A key that was read stays good for up to an hour after the authority is changed, or while that front's daemon is stopped.

**Review of H12c.** If the store was lost while that daemon was stopped, and a stale memory or an earlier build put its record back first, it took no claims. Each key now has a serial number,
and a memory with a higher one replaces it (`TestAStaleMemoryDoesNotBringBackAFrontsOldKey`, which failed before). That costs a field, and one read for each daemon after a loss.
Some other daemon must remember the last key; if none does, the front takes no claims until its own starts.
