# Z11 and Z13: commands that passed over what they had not done

**Found by:** a tester, on fleets that were upgraded by the guide with one step missed.

**Z11.** The package restarts no member of the store. With one still on the older build, `relay raise-version` exited 0, and that member's door went on letting a revoked operator write.
The command asked agents and fronts for their builds, and no member. A member now has a page with its versions, and the raise needs a good answer from each that the store itself lists, whether `--store` has it or not.

The difficulty was that no page is also what your own etcd gives, and that must not block a raise. An older member cannot be changed to say what it is. But Relay's etcd has always known only Unix sockets, so its peers' addresses begin `unix://` in the list of members, in every release.
An older `relay store` still starts after a raise, since it checks no version.

**Z13.** On a fleet below wire 4, `relay remove` could not change the key, said nothing of that, and exited 0. It now exits 1, and says that the node is removed and that `relay raise-version` will change the key.

[Z12](../decisions/upgrading-from-6ddb613d.md) was of the same kind.

**Tests.** `TestAFleetGoesBackFromTheLastStepAndIsRaisedWithItsOldWorkers` has an old member and a silent one. `TestAFleetFromBeforeRolesIsRaisedOnceItsCertificatesHaveThem` has the removal.
