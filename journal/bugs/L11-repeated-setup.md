# L11: a repeated setup erased the operator's files

**Found by:** the review of 10ca791.

**How it showed.** The yearly renewal wrote over `relay.yaml` and `bird.conf`, a BGP password included. Run without `relay-fleet/`, it
made a new authority and installed it on a live host. Both exited 0.

**Cause.** A file that began with setup's mark was taken to be setup's, however it had been edited. Certificates were written unchecked.

**Fix.** The mark carries a checksum of what follows. A file that no longer matches is kept, and what setup would have written goes in
`FILE.new` if that has changed. An authority that the host's `ca.pem` lacks is refused before anything is written, `relay-fleet/` included.
`ca.pem` is never written twice, so a rotation's second authority survives, and last year's ticket does not replace a newer certificate.

**Tests.** The end of `TestTheFirstPageOfTheGuide` fails without the fix. `TestOnlyAnUneditedFileIsWrittenAgain` and
`TestAHostKeepsItsAuthoritiesAndItsNewestCertificate` have the other cases.

**Not chosen.** Refusing the whole command for an edited file: the certificates would then expire.

**Cost.** Files of 0.1.0 have no checksum, so one that differs from today's text counts as edited, and must be merged by hand.
To put a host in another fleet, remove its `ca.pem` first.

**Review.** A ticket of another fleet, a line above the mark, a changed mode, a lost key and a lost directory were tried. Each kept the operator's files and the host's authority.
