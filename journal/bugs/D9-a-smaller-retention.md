# D9: the log did not start with a much smaller retention

**Found by:** a tester of stored data.

**How it showed.** The embedded log failed with "insufficient storage resources" once its retention was cut by over half. Small sizes had been mended. A log of 63ae1b46 that was cut from 64 GiB to 1 still failed.

**Cause.** NATS's limit on storage was worked out from the new retention, and NATS does not load a stream that was given more.

**Fix.** That limit is gone. The log's own ceiling already spares the disk.

**Test.** `TestTheLastReleasesLogStartsWithAFarSmallerRetention`.

**Cost.** None known.
