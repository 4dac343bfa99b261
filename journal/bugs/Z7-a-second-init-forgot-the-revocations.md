# Z7: a second `relay init` forgot the revocations

**Found by** a model that rebooted every host and wiped the store, so that `relay init` had to be run again. The revoked operator changed settings, and the removed gateway joined.

**Cause.** The new fleet has a new hash key, so each daemon dropped the memory on its disk. The door would have refused a node's revocations in any case.

**Fix.** Of such a memory, a daemon keeps the revocations, if the two fleets share a VIP. The door takes them from a gateway that `relay init` has named, until that first joins. No node can write such a record for itself.

| option | why not |
|---|---|
| Keep them whatever the VIPs | A host that moves from one fleet to another would revoke that one's operators of the same names |
| Take them from any node at any time | One stolen key could revoke every operator |
| Have `relay init` read them | It runs on a host that may never have had a daemon |

**A second reader broke it.** A removed host that booted before the named gateways joined, and stayed. Deleting its record, as [after a loss](Z6-a-removed-host-returned-with-the-store.md), is not sound in a store that is whole:
a new host there may have clients. So a node that remembers an earlier fleet, and was not named, waits until a named gateway has joined. A first fleet starts as it did. A removed host whose disk was emptied does not wait.

**Tests.** `TestAGatewayThatASecondInitNamesWaitsForNobody`, `TestOnlyRevocationsAreRecalledInANewFleetWithTheSameVIP`, `TestRevocationsOutlastASecondInit`, `TestAGatewayMayBringRevocationsOnlyToAFleetThatItIsFounding`.

**Cost.** A key that is stolen before its gateway's first boot can revoke others. Between `relay init` and the first gateway's joining, a revoked certificate is still admitted.
