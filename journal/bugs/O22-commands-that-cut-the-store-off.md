# O22: two commands that took the store away, and a host that stayed drained

**Found by:** a tester of the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| `relay egress` took a prefix with the store's address, and no node reached the store again | Only gateways and fronts counted as in use | The store's addresses do too, also for `init` | `TestTheStoresAddressIsNoEgressAddress` |
| Removing the package took the store's majority, and exited 0 | Its drain was a shutdown's, which cannot be refused | It ends with the check that `relay drain` makes | `TestARemovalIsRefusedIfTheStoreCannotSpareItsHost` |
| A host that was removed, installed and joined again stayed drained | `relay-undrain.service` was still active, and so did not run | The removal stops it | `TestRemovingThePackageLetsItsUndrainRunAgain` |

**Cost.** To take a fleet of three apart, the second host needs `systemctl stop relay-drain` first, as the last did already.

**Its tester** found that the check was skipped on a host whose daemons had been stopped. It now follows every way in which that drain succeeds.

**A later tester** found two more.

- The package left a host that had only a store unchecked, though the guide promised a refusal. We had called that a cost. It is now checked too: `TestThePackageStaysOnAStoresHostThatCannotBeSpared`.
- A gateway that was given a new address by the guide's steps never joined. The store is right to refuse one name at two addresses, and the steps lacked `relay remove`. The guide and both errors now have it: `TestAGatewayAtANewAddressIsToldHowToJoin`.
  We first took that for the whole fix. But the agent that was refused still showed itself present under that name, so the removal was refused, as the death of a cloned host's original would be: `TestAnAgentIsNotPresentUnderAnothersName`.
