# Roles, revocation and the change of keys, tested

A model that wrote none of that code did this, on the real programs, with 40 checked clients unless it says otherwise. Each case ran once.

| case | result |
|---|---|
| Chaos, 300 clients, 30 faults of twelve kinds, with `rekey`, `remove-gateway` and wipes of the store, seed 541 | No violation in 8,150 handoffs. |
| Three hosts that play every part: 31 changes of keys during a roll with reboots; then one is removed, and replaced at its address at once | Nothing was lost or refused. |
| The upgrade with 0.2.0's own certificates; a removal and a revocation; back to 0.2.0 and forward; renewal with no `--role`; a raise during a drain | Nothing was lost or refused. |
| Two changes of keys pass over a drained front, which returns after the grace period as the only front with a daemon | No serving gateway was declared dead. |
| Every daemon restarts with no store just after a change of keys, and the store comes back empty | Nothing was lost. |
| A removed gateway and front run on, and have an emptied store to themselves for 18 s | Neither joined, then or later. |
| A certificate with two addresses | [A bug](../bugs/a-removal-revoked-a-serving-node.md), since fixed. |
| A backup that one gateway alone knows of | Its drain fails, and `status` does not say why. That is V46d. |

Not run: `relay setup` itself, a fleet of one or two hosts, and an etcd of the user's own.

## The tests that were changed

| test | as strict as before? |
|---|---|
| Those that renew a certificate after `remove`: three in `e2e/remove_test.go`, `TestADrainDoesNotRelyOnAFrontThatAGateHasNotAccepted`, `TestAFrontThatReturnsToFindItsNameInUseWithdraws`, the audit's `removal` | Yes. Without the renewal the node would never reach what they check. |
| The two of a stale memory and a removed gateway | Yes. They expect exit 1 and its reason, and their checks are the same. |
| `TestAFrontCannotTakeAnothersName`, `TestAHostWithTwoNamesIsDrainedWhole` | Yes. Without the role front, the first would pass for the wrong reason. |
| `openManyLinks` | Yes, for the new bound: 88 links past it must be refused. |
| The upgrade and the rotation | Yes, and the upgrade checks more. |
| `TestANodesCertificateIsNoOperators` | Yes. Its three holes are now plain checks in `faults/trust_test.go`. |
| V44b's and V44c's | V44b's is stricter. V44c's now replaces a service of 512 links. The old one filled the bound first, and a service that fills the new, higher bound still cannot be replaced. |
| Chaos's `apart` | Yes. No existing draw changes. |
| The two in `known/removed_test.go`, which were not edited | **No,** from reading. `remove` now changes the key, which alone denies the lease, so they no longer tested the memory of a removal. `TestNorIfTheKeyHasNotChangedSinceItsRemoval` does. |
