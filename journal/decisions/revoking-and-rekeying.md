# Revoking a certificate, and changing the key of the signals

**The problem** was the rest of V46, and half of V47: `relay remove` took nothing back.

## What a revocation names

| option | |
|---|---|
| a serial number, or a CRL | the operator rarely has the certificate of a host that is gone, and older renewals would stay good |
| an address, with the last `NotBefore` that was seen | somebody must record that for every node, and keep it through a wipe |
| **an address or a name, some roles, and a time** | chosen. Relay's own authority backdates by an hour, which is added back. For another authority, a new certificate only seems older than it is |

It has roles because a host may lose its gateway and keep its front, or its member of the store. Dates are in seconds, so the command waits for the next one before it returns.

The first version refused to revoke a node that was still a member, and `remove` refuses one whose agent answers. Together those left no way to shut out a host that is in other hands.
Revoking a running node turned out to be safe: it fails static, and a new certificate undoes it.

Dropping revocations after a year was considered, and rejected, since another authority's certificates may last longer. A later one replaces an earlier one for the same holder, so they grow only with the addresses ever used.

Connections were at first reviewed once a second. In the upgrade test, that second gave every daemon refusals on connections that it had opened before its renewal. They now end at once, and come back with the new certificate.

The door at first read the rules twice a second. A later run of that test then got in with an old certificate just after `raise-version` had returned. Now the door looks at the members' stamp before every call.

## The key

The steps are in `steering.Keys`. The store keeps each under its serial, and the highest counts, so a stale memory undoes none. The kernel has two slots and an index, and the daemon changes one of the three at a time.
A slot of zeros stands for the hash key, so the map is right when it is new, and an upgrade needs no step of its own. A successor tries both keys on the answers to a challenge.
`key_half` is a global function, so that the verifier goes through it once. The programs load on Linux 6.1.

**Whom a step waits for.** Barriers pass over a front that no other hears, and the first design did the same. But such a front may be only cut off, with its daemon stopped. After the cut it would stay deaf, and barriers
would go on passing over it while routers used it. So a step waits for every front that is not drained.

We also supposed that a drained gateway which is off is soon marked as down, and passed over only those. The audit's `removal` showed that it is not: removing any other node then exited 1.
A step now passes over a drained gateway that does not answer and claims no bucket.

**A change that was left half done** is finished, and then a whole one follows, since whoever has just been removed may have read the pending key.

**The exit status.** If a stopped daemon holds the key up, `relay remove` has still removed and revoked. It could exit 0 with a warning, or leave the rest to the fronts, which would then need the right to write keys.
It exits 1, and says what is left to do.

The fronts' hourly keys stay. They could go, but then a front's kernel would take claims from any former member until an operator's command, and not for an hour at most.
