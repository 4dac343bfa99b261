# A removal revoked a node that was serving

**How it showed.** A front had a certificate for two addresses, as `relay certs issue` makes for a name that is repeated. A gateway at the second was drained and removed.
`relay remove` exited 1, the front lost the store, and the next drain waited for it until its deadline. With one address, both exited 0.

**The cause.** A revocation names an address, and takes roles from every certificate that has it. `remove` spared only the roles that were played at that same address.
So it could cut off a front, a member of the store, or a whole fleet that shared one certificate.

**The fix.** It first looks at the certificate that each daemon and member shows, as `raise-version` does, and spares the roles that are played with one that has the address.
That costs a handshake with each, and up to 5 s if one is off. A daemon at the removed address itself does not count, or a thief could keep its role by joining again.
One that is stopped shows nothing, and so needs a new certificate.

Revoking only the one address of a certificate was the other way. Every check would then need the caller's address, and the store's door does not go by that.

**Beside it.** `relay certs revoke store1` said that it had revoked that host's certificates. A name that is no gateway's or front's revokes only an operator, and it now says so.
