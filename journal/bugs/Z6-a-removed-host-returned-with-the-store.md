# Z6: a removed host came back with an empty store

**Found by** a model that let a removed gateway and front reach a wiped store 8 s before the others. They stayed in the fleet, held `relay rekey` up, and learnt the key that had replaced theirs.

**Cause.** A memory of a removal undid only another's memory of that node, and not a record that the node had written itself. And the revocations came in one write with the key, which a watch delivered before the door hung up.

**Fix.** A memory's revocations are stored before the rest of it, and the door checks a watch's certificate before it sends a key.

The hard part was to tell the removed host from a later one at its address, since the memory of the removal may be the stale one. A later node has read that revocation, and gives it to the store before it joins.
So if the store has a record at that address and lacks the revocation, the record is the removed host's. It is deleted in the write that stores the revocation.

| option | why not |
|---|---|
| Compare incarnations and key serials | The removed host gets new ones by rebooting, or just by running |
| Keep the certificate's date in each record | The last release rewrites records, and would drop it |
| Let nobody join until most of the remembered daemons are back | A fleet that has lost half of its hosts with the store could not be restored |

**Tests.** `TestARemovedHostThatReachesAnEmptyStoreFirstIsPutOutAgain`, and the watch in `TestEveryCallUnderEveryRole`.

**Cost.** One more listing for each daemon in a restoration. Until a daemon that remembers the revocation arrives, the removed host is still believed like any other.
