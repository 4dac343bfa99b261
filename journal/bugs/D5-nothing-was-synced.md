# D5: `certs`, `setup` and `join` exited 0 with nothing synced

**Found by:** a tester of stored data.

**How it showed.** Seconds after exit 0, the authority's key had no block on the disk. A power loss would have left it empty, and no certificate could be renewed (P104).
`join` also rewrote certificates and `/etc/nftables.conf` in place, so a crash or a full disk could leave a part of one.

**Cause.** Each place wrote its files in its own way.

**Fix.** Package `durable` writes a draft, syncs it, renames it and syncs the directory. Those commands, the daemons' orders and the store's own files all use it. An operator's file keeps its owner, its mode and its symbolic link.
An authority that could not be saved, as on a full disk, no longer leaves a directory that fails the next try.

**Tests.** `TestAnAuthorityAndItsCertificatesAreOnTheDiskOnceSaved` asks the file system, so it can fail only on one that delays allocation, such as ext4 or XFS. See also `TestAnEditChangesOnlyTheContentsAndAllAtOnce`. No real power loss was tried.

**Cost.** Two syncs for each file.
