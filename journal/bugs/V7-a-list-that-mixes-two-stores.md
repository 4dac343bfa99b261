# V7: daemons believed whichever of two stores answered first

**Found by:** a reading of the entry for W65, which admitted it. A tester then reproduced it.

**How it showed.** A member was rebuilt with no list, and founded a store of its own. A gateway that lost the other two for 6 s restored the fleet into it, and stayed there. Its drain never ended. That breaks P133.

**Cause.** Nothing checked that the addresses in `store` are one cluster.

**Fix.** A connection believes only the cluster that has most of them. It learns that from their answers, or from one member's list, so one reachable member is still enough. Every transaction's answer is checked too, since a member may be rebuilt between two. `doctor` names the stray.

**What lost.** To refuse the whole list would let one stray member stop the store. To keep to the first cluster for good would refuse a store that was wiped, which has a new identity.

**Test.** `TestOnlyTheStoreThatHasMostOfTheListIsBelieved`.

**Cost.** A list that is mostly of dead addresses is refused.

**Halves.** At first either half was believed while the other was silent. Now an empty one is not, so no stray is given the fleet (`TestAnEmptyStoreThatHasHalfOfTheListIsNotBelieved`).

[To believe no half](../patches/V7-no-half-is-believed.patch) was built, and failed `TestASilentMemberFailsNoRequest` and `TestAFollowerLeavesASilentMemberThoughAnotherAnswersItsReads`: with two ways to one store, the loss of either stopped it.
A silent address does not say what is behind it, and a command remembers nothing. So a command still believed either of two halves that each held a fleet.

**Fix for that.** The patch applied one rule to two kinds of caller. A daemon knows its fleet's hash key and refuses any other, and it must outlast the loss of a way, so half is still enough for it. A command now needs more than half.
`relay host drain` and `relay host undrain` count as daemons: they find their host by its addresses, which another fleet lacks, and a refusal at a shutdown would cost clients.

Members are counted from the store's own list, so a member that is down refuses nothing. Only an even list of addresses that are not members' own, such as two balancers, can now stop a command, and `--store` gets round that.
`status` is refused like the rest, since the other fleet's status is a wrong answer too.

**Tests.** `TestACommandRefusesAFleetThatHasOnlyHalfOfTheList`, `TestAnotherFleetsStoreThatHasHalfOfTheListIsNotBelieved`.
