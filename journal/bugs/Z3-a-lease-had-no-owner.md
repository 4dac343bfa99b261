# Z3: a sign of life lived on another's lease

**Found by** a model that put a gateway's sign of life on the lease that its neighbour renews. 90 s after that gateway was off and revoked, `relay dead` still refused.

**Cause.** The door bounded only new leases. In etcd a lease has no owner, and every read shows its ID.

**Fix.** The door chooses the ID of a node's lease. Its high half is a hash of the certificate, and of the roles that still count. A put on any other lease is refused, and a renewal of one is answered as if it had run out.

| option | why not |
|---|---|
| A key that names each lease's owner | One more write for each lease, when a slow store can least afford it, and a read for each renewal |
| The owner is the address | A stolen key could use the real host's lease, which that would go on renewing with its next certificate |
| Refuse a renewal outright | A daemon replaces only a lease that it knows to be gone. One from an older member, or from before a new certificate, would have left it absent for good |

**Test.** `TestALeaseServesOnlyTheCertificateThatTookIt`.

**Cost.** A daemon takes a new lease when it first meets this door, and when its certificate changes. Its key does not lapse meanwhile. Two certificates share a mark once in a thousand million pairs.
