# V49: workers' units allowed core files

**Found by:** a review of the limits that the documents admitted.

**How it showed.** By reading: a core of a proxy, the log, the edge or the example would hold TLS keys.

**Cause.** Only the daemons' units had `LimitCORE=0`.

**Fix.** All four have it.

**Tests.** `TestNoWorkersUnitAllowsACoreFile`.

**Cost.** To debug from a core takes a drop-in. Snapshots are still not wiped from memory.
