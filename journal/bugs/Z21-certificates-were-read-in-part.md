# Z21 and Z22: certificates were read in part

**Found by** models that used an intermediate authority, and renewed a certificate whose key had gone to its host.

**Z21.** `relay doctor` and the metrics said that a certificate was good for a year, though its intermediate expired the next day. Only the root's date was read.
Now each chain lasts as long as its first authority to expire, and the best chain counts, so a spare certificate in the file raises no alarm.
The new test also showed a panic: a daemon that runs on its saved certificates during a shutdown had no text of its authorities, which its metrics read.

**Z22.** `relay certs issue` with no `--role` loaded the whole identity to learn the old roles, and took any failure for "there is no certificate". A gateway's renewal gained the roles front and store.
Now it reads only `cert.pem`, and fails if that is there and cannot be read. Whatever the roles came from, a node's need an address, and all names are checked before any file is written.

**Tests.** `TestAChainLastsAsLongAsItsFirstAuthorityToExpire`, `TestARenewalKeepsItsRolesOrFails`.

**Cost.** None.
