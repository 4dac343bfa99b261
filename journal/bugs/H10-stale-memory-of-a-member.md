# H10: a stale memory brought back a removed gateway

**Found by:** H10: the review of 10ca791. H10b and H10c: not recorded.

**How it showed.** gw3 was removed, and its host joined as gw9. The store returned empty, and an agent that had been stopped put gw3 back at that address.
The store was never restored, gw9's agent exited, and no command helped.

**Cause.** Removals were not put back, and a memory had the same standing as the gateway that was there.

**Fix.** A remembered removal is stored under `members/gone/`, and undoes a memory of that incarnation, in either order. It cannot count against the address,
since it may be stale itself. A gateway that joins replaces a missing one that has its name or address. A front takes no answer
from an incarnation that it knows to be dead for that of a missing gateway.

**Tests.** `TestAStaleMemoryBringsBackNoRemovedGateway`, and those of `control/store/gone_test.go`.

The first used to forbid gw3 from the moment of the loss, and failed when the stale memory was the first to arrive. Nothing can know better then. It now demands that the store is restored, and that gw3 is not listed from then on.
`TestAStaleMemoryThatComesSecondNeverListsARemovedGateway` keeps the first demand for the other order.

Two memories that came *at once* could still bring it back for good: one looked for removals, the other stored one and looked for the record, and then the first wrote that.
The write is now conditional. `TestNorDoTwoMemoriesThatComeAtOnce` failed 5 times of 5 without that.

**Cost.** A new field and new keys. A gateway that rebooted between the stale memory and its removal still comes back, as dead, and must be removed again.

**Review.** A gateway was removed while it was cut off, and healed after a loss of the store. It stayed out of the list.

**H10b.** A front that booted after the loss found no list of removals, and so echoed that gateway's stamps. If its agent could not reach the store either, it sent to its old clients again.
The keys are now among the members, which every daemon follows and remembers, so they outlast a second loss too. A front refuses such an incarnation while no gateway is listed at its address.
A later gateway there still has its stamps echoed, and the refusal is no proof that it has no clients. `TestARemovedGatewayGetsNoLeaseAfterTheStoreIsLost` fails without that.

The cost: a gateway that a stale memory brings back, under an incarnation earlier than the removed one, now waits out the grace period, or `relay dead`.

**H10c.** A front refused one incarnation at an address. If stale memories named several there, one that booted could take the wrong one, and echo the other's stamps.
Incarnations are random, so nothing says which was the last. A front now refuses them all, in a map of their own, and does so even if a stale memory has listed a gateway at that address.
`TestNorIfAnEarlierOneWasRemovedFromItsAddress` failed before. The cost is that map, and one more lookup for each stamp.

That test then failed once in 18 runs, with one flow. A tap took frames in *both* directions for the moment before its filter was set, and the clone from which a gate makes a stamp comes in on the link, with the VIP for its source.
A tap now begins once it has its filter (`TestATapSeesNothingThatComesInAsItOpens`). That this was the frame is inferred: it was not kept, but a lease would have let all 30 clients' FINs out.
