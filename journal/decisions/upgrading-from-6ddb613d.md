# Wire 5: upgrading from 6ddb613d, and deleting the way from 0.2.0

**The problem.** The tunnel's tag, sockets that are read in place and the edge's routes were written while 0.2.0 was the last release, and all went into wire 4. Then 6ddb613d was released with a wire 4 that has none of them.
No test noticed, since the upgrade's tests started from 0.2.0. We found five clashes by reading the difference between the two builds, one shared format at a time.

| what | what would have happened | now |
|---|---|---|
| Any key but zero sealed the tunnel. A fleet of 6ddb613d has such a key after any `rekey`, `remove` or `raise-version` | The first new daemon would drop the old ones' packets, and they its | A key says whether it seals. Only one that is made at wire 5 does |
| An offer had a new field in the middle of a flat message | Each build would refuse the other's offers | A stream agrees on its version by ALPN |
| The pinned map `waiting` had grown by a field, and its line in the record of maps had been edited to match | The package would refuse to take over, so each host would need a reboot | The new map is `waiting_for`, and takes the old one's entries |
| Two fields of a front's call for probes were used again with other types | A leaving front would misread its peers' answers | They have new numbers |
| A quiet socket was lent in place from wire 4 | An agent that was rolled back in a handoff would not know that it had left | From wire 5 |

**Where a key's format is kept.** The pinned map of keys cannot change its size. Its word that names the sending slot had 63 idle bits, which 6ddb613d keeps at zero, so two of them now say which slots seal.
We thought of a fixed prefix in the key itself, which needs no field anywhere. It would have cost 32 bits of every key, and made the format a matter of luck.
We also thought of going by the fleet's version alone. But nodes learn of that at different times, and the three confirmed steps of a change of key are what let the header change under load.

**Why streams agree by ALPN, and not by the fleet's version.** Two new agents then have the new field at once, a rollback needs nothing, and no message can be read by a version other than its own.

**What was deleted.** Only an upgrade from 0.2.0 needed the second transport between agents, and the second encoding of messages, snapshots and tickets: about 750 lines by hand, and 2,400 generated.
So a fleet of 6ddb613d that has not run `raise-version` must do that first. `relay version --can-replace`, which the package runs, says so and changes nothing.
A daemon still starts in such a fleet, because a store of any release must open. Once all its agents are new, they use streams whatever the fleet's version is.

**`raise-version` is now safe to run again** (Z12). It changed the key only in the run that raised the version. It now does so whenever the key does not seal, which is a fact in the store and not a memory of the run.

**Tests.** `lab/test/upgrade` now starts from 6ddb613d, with a key that the old build has changed, and changes it again while the builds are mixed.
The checks of certificates with no role moved to `TestAFleetFromBeforeRolesIsRaisedOnceItsCertificatesHaveThem`. A sample of 6ddb613d's store, with its revocations and keys, is opened by `TestTheRevocationsAndKeysOfAnEarlierReleaseStillCount`.
