# Z1: the door took a failed read for an empty store

**Found by** a model that tested the door with a front's certificate. It put a write in a transaction's else branch, and gave the call a deadline of microseconds. Balancing was on within 8 tries.

**Cause.** The door read its member's copy with the caller's context. A read that failed returned no keys, and a store with no generation is empty, where any node may put anything back.
One of three checks did not look at the error afterwards, and raft may still take a write whose context has ended.

**Fix.** A read returns its error, a `store.View` keeps the first, and `Writer.Check` returns that before any verdict. There is one path for every write, and the door's reads do not use the caller's context.

Reading for the kind found four more, all fixed:

- A call was admitted though the rules could not be read, or the member was starting.
- A record that could not be decoded counted as absent. So any front could answer a barrier for one whose record was damaged.
- One damaged gateway's record made all after it "not alive", and any node may delete a dead gateway's holdings.
- One damaged revocation hid all the others from the door. It now reads each from its key.

**Tests.** `TestEveryCallUnderEveryRole` makes each of etcd's calls under each role: with each read failing in turn, with its deadline over, and revoked at a member that lags. `TestADamagedRecordOpensNoDoor`.

**Cost.** A node's write that depends on a damaged record fails until an operator mends that. No daemon could read the members then in any case.
