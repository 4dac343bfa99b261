# G22: on an older NATS, full disks erased the log

**Found by:** a tester of the proxy.

**How it showed.** All three servers filled their disks, and were restarted. Every confirmed message was gone, and every client was closed.

**Cause.** NATS's own: its metadata forgets the stream, and it removes the files as orphans. 2.11.17 and 2.12.0 did so, and 2.12.15 and 2.15.3 did not. No other release was tried.

**Fix.** A router refuses to start on a log with replicas if its server is older than 2.12.15.

**Test.** `TestOnlyAClusterNeedsANewerNATS`.

**Cost.** Such a cluster must be upgraded first. Only the server that the router reaches is asked.
