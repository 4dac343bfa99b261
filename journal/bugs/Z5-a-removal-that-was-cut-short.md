# Z5 and Y3: a removal that was cut short left the certificate valid

**Found by** a model that hung up on `relay remove` once the node was no longer listed. A second run said "no such front", and the host joined again when it booted. Y3 was the same in `relay-kube`, if its controller died.

**Cause.** The command removed the node, waited for a silent host to learn which roles to spare, and only then revoked. Nothing of a removed node could be looked up.

**Fix.** The node's own role is revoked in the write that removes it. What needs questions, the other roles and the new key, is a second step that can be repeated.
A run that finds no such node looks for it among the removed gateways and the fronts' enrolments, and takes that step. It reuses the removal's date, so it spares a certificate that was issued since.

At first it took the first host of that name, and exited 0 with a later one unfinished, as a second reader showed. It now finishes each.

Nobody runs a controller's removal again, since it looks only at nodes that are listed. So it asks the store whether a revocation is newer than the key, or a change of that is unfinished, and then changes it.

Revoking first was rejected: a removal that is then refused would have shut a serving node out. Revoking all the roles in that write needs an answer about the store's member, which takes longest just when the host is off.

**Tests.** `TestASecondRunOfARemovalFindsEveryHostThatHadTheName`, `TestARemovalThatIsCutShortLeavesItsNodeOutAndCanBeFinished`, `TestANewKeyIsOwedFromARevocationUntilItsLastStep`, `TestTheKeyIsSeenToOnceNoRemovalIsRunning`.

**Cost.** One more revocation is kept for each node. Removing a node a second time exits 0, and changes the key again.
