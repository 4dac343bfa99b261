# D2: a router's start shrank the log

**Found by:** a tester of stored data.

**How it showed.** `--route` with no `--replicas` cut three copies to one, and the leader's death then took the log. That breaks P188. That input had been mended, but not the kind:
`--replicas 1` did the same, a router with the default retention discarded all but 1 GiB of a larger log, and any update wiped the operator's other settings.

**Cause.** Each start wrote a whole configuration of its own over the stream's.

**Fix.** A start edits the stream's own configuration. It may raise the replicas or the retention, and warns if it was given less. A retention of 0, which is now the flags' default, keeps the log's, in the embedded log too.
The `max_bytes` of 63ae1b46's stream, or its lack of one, becomes the retention.

**What lost.** To refuse a router that is given less would stop traffic when an operator raises the size on one router first.

**Tests.** `fanout/backbone/stream_test.go`.

**Cost.** To shrink the log on a NATS of your own, you edit its stream.
