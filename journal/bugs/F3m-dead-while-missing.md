# F3m: nobody told a gateway that died while it was missing

**Found by:** the simulation: seed 144115188082901415, one of 50,000 lost hosts.

**How it showed.** A host that is its own front was cut off, the store was lost, and the gateway was declared dead while it was missing. The cut healed.
Its front had the routers back before it had the store, so it vouched for its gate, which sent data to a client that a successor may have reset.

**Cause.** A front that returns waits until the others have had time to tell a gate of its death. But they tell only the incarnation that they refuse, and a missing gateway's record names none. So they said nothing.

**Fix.** The record has the incarnation that everybody remembers. Once it is dying, the fronts bar that one, and so tell it.
The store then refuses it too, even if its agent never heard that it had joined. Otherwise it could join as alive, and never get a lease.

**The model** had neither that memory nor the fronts' bars. It now has both, by the core's `AsMissing`, `Recalling` and `Barred`. With them alone, the seed still failed.
It also took a verdict on a missing gateway to be about an earlier life, if the agent had never heard that it had joined. It now goes by the incarnation in the record, as the store does, and judges that death like any other.

**Tests.** `TestAGatewayThatDiesWhileMissingIsBarred`, `TestAGatewayThatDiedWhileMissingCannotJoinWithoutItsMemory`, and the seed in `TestSeedsThatHaveFailed`. It was not tried in a lab.

**Cost.** None known.

**When memories differ,** as when a daemon has missed a reboot, the record at first had no incarnation. Telling every gate at that address would silence one that has just booted, for good.
So the record now keeps all that are remembered there, and all of them die with it (`TestAGatewayThatDiesWhileMissingIsBarredThoughMemoriesDiffer`). That costs one more field in a missing gateway's record.
