# V7: daemons believed whichever of two stores answered first

**Found by:** a reading of the entry for W65, which admitted it. A tester then reproduced it.

**How it showed.** A member was rebuilt with no list, and founded a store of its own. A gateway that lost the other two for 6 s restored the fleet into it, and stayed there. Its drain never ended. That breaks P133.

**Cause.** Nothing checked that the addresses in `store` are one cluster.

**Fix.** A connection believes only the cluster that has most of them. It learns that from their answers, or from one member's list, so one reachable member is still enough. Every transaction's answer is checked too, since a member may be rebuilt between two. `doctor` names the stray.

**What lost.** To refuse the whole list would let one stray member stop the store. To keep to the first cluster for good would refuse a store that was wiped, which has a new identity.

**Test.** `TestOnlyTheStoreThatHasMostOfTheListIsBelieved`.

**Cost.** A list in which half the addresses are not members is refused.

**Halves.** At first a half was believed while the rest was silent, for the sake of such a list. But a dead address cannot be told from another store that is down, so that exception is gone
(`TestAStoreThatHasHalfOfTheListIsNotBelievedWhileTheRestIsSilent`). Two proxies in front of one etcd must now both answer when a daemon starts.
