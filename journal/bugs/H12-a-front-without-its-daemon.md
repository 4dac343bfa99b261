# H12: a front without its daemon sent new clients to a dead gateway

**Found by:** H12: the review of 10ca791, which reproduced a known issue. H12c: a reviewer of the fix. H12d: not recorded.

**How it showed.** With one front's daemon stopped, that front's share of a dead gateway's new clients waited, even after `relay dead`.

**Cause.** Only the daemon changed a front's steering.

**Fix.** Withdrawing that front was no answer: only its daemon can take down the links that BIRD watches, and a stopped daemon must move no traffic. So its kernel now takes signed claims from
another front, which sends them while a gateway is down. Claims merge by epoch in any order, so a late or replayed one is harmless. The runbook and `relay status` now name `relay remove` for a front that is off.

**Tests.** `TestAFrontWithoutItsDaemonSendsNobodyToADeadGateway`, `TestAFrontTakesOnlyASignedClaimWithAHigherEpoch`. `TestAGatewayThatAStaleFrontFeedsResetsNoneOfItsSuccessorsClients`
now kills the other front before it heals the stale one, which must stay stale.

**Cost.** A new signal, which a front of 0.1.0 does not heed. Up to 25,000 small packets a second, while a daemon and a gateway are both down. If only the front with no daemon can
reach an unheard gateway, that gateway's clients no longer get through by it. They wait, like those behind the other fronts.

[A gateway that goes with the store](H12-a-gateway-that-goes-with-the-store.md) was first filed here too.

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

**H12d.** If no other daemon had read the last key, the front took no claims. Its kernel now keeps the old key until another front has pinned the new one, which a barrier shows
(`TestAFrontWhoseLastKeyNobodyRemembersTakesClaims`). That costs a barrier for each new key. If no other front answers, the old key ends after an hour all the same, or a leaked one would never end.
A front can then be left with a key that nobody has. No scheme avoids that: the other front's memory is no more than a past reader of the store has, so whatever shuts out the one shuts out the other.

**Review of H12d.** Its lab test passed four times of four on a busy machine, and the code was read for a crash or a loss of the store at each step. Nothing was found.
