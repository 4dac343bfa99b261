# A stale read emptied the store, and a bumped backup did not

**Found by** a model that read etcd's documents beside the code. Both were then reproduced on a real etcd, inside a test.

A daemon empties a store that has gone back in time, since the fleet remembers more than any backup. It knew one by a revision that was lower than the last it had seen. That was wrong in both directions.

## One stale read was enough

etcd promises that a read is current, but the guide allowed 3.4, which no longer gets fixes. With one read answered as at an earlier revision, a daemon deleted every record. The fleet writes them again, but a stopped roll's record is gone, and nothing moves meanwhile.

**Fix.** No plain read can empty the store. A check that finds it behind runs again with a delete of no key in its unused branch, which sends the transaction through the log, as a write. If that finds nothing wrong, the request fails as if the member were silent. The guide now asks for a version that etcd supports.

**What lost.** To refuse old versions would stop fleets that followed the guide, and a supported one can have such a fault too. To send every read through the log would cost a disk write for each daemon each second.

**Test.** `TestAStaleReadDoesNotEmptyTheStore`. The stale answer is made by an interceptor in the server; no etcd was seen to give one.

## A bumped revision hid a backup

etcd advises `etcdutl snapshot restore --bump-revision --mark-compacted`, after which the revision is higher than ever. The members' stamp still showed a backup that lacked a change of the members. One that lacked only moves of buckets was believed, and a front that booted would have loaded their old owners.

**Fix.** etcd counts the writes of each key, and a bump leaves that count alone. Every transaction now also reads the count of the steering's stamp, and a lower one is treated as a lower revision is.

**What lost.** To look for the stamp at its old revision, as for the members. The restore marks that revision as compacted, and only the fronts follow that stamp.

**Test.** `TestABackupThatLacksOnlyAMoveIsDiscardedThoughItsRevisionWasBumped`. It raises the revision by writes to another key and then compacts, and does not run `etcdutl`.

**Cost.** One more key is read in each transaction. That was not measured.

**Limit.** The count is kept in memory. So some daemon that has asked the store anything since the move must still be running, as with a backup that is not bumped.
