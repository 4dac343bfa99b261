# Two ways for a revoked client to be let in at the edge

**Found by:** a tester, three times in three each.

**A quiet edge missed a good list.** Files were read only when a handshake or a scrape asked for them. On a drained gateway a new list came, and then a failed fetch emptied the file. "The last good one" was the list from before the revocation.
The same held for certificates, authorities and the tickets' secret. Each file is now also read twice a second, for as long as anything uses it. A weak pointer ends that, so a reload has nothing to stop.
The reading on use stays, since it keeps the promise of one second in a process that was paused. A broken file is now logged once, and not every second. The test is `TestAGoodFileIsSeenThoughNobodyAsksBeforeItBreaks`.

**A revoked authority was two levels up.** `client-ca` had a root, a region and a factory, and the root revoked the region. A device that showed only its own certificate was let in.
Go ends a verified chain at the first authority that it trusts, so the region was never looked up. The check now goes on through the file, by signatures that are checked once as it is read. Names alone would also refuse the devices of a region that has a new key.
An authority that is neither in the file nor shown by the client still cannot be known. The test is `TestAClientThatShowsNoChainIsRefusedForAnyAuthorityAboveIt`.
