# V29, open: deaths that wait without end

**Found by** a reading of the limits at 63ae1b46. Nothing was built for either half.

**A gateway that is cut from every front, and reaches the store.** Its clients wait until the cut heals or their TCP gives up. We keep that. The gateway is known to live, and a reset would lose what it has acknowledged,
as [K51](K51-grace-used-up-while-present.md) did.

**A front that is up without its daemon, or without the store.** Its kernel goes on vouching for the gateway, which may hear it. So no other front can know that the lease has run out.

| option | why not |
|---|---|
| pass over that front, as over one that is lost | The routers still send it packets, so its word renews a lease. The dead could send. |
| its kernel stops vouching when the daemon stops | With no daemons, the fleet would fall silent. |
| another front tells its kernel to refuse the gateway, and counts a lease from the answer | This looks sound. It needs two new signals, a wire version and a model in the simulation. |

**Test.** `TestADeathDoesNotWaitForAFrontsDaemon` is expected to fail.
