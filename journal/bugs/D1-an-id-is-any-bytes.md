# D1: IDs that differed in white space made one message

**Found by:** a tester of stored data.

**How it showed.** Of 100 publications with binary counters for IDs, some were confirmed and never stored. That breaks P103.

**Cause.** The ID travels in a NATS header. The client trims a header's ends and turns its line breaks into spaces, so NATS took the next ID for a repeat.
The reverse happened too: an ID that was empty, or all white space, was none to NATS, so `Publish`'s own retry stored it twice.

**Fix.** An ID that a header would change is sent as its SHA-256, behind a prefix. So is one that begins with that prefix. A publication with no ID gets a random one for the call.

**What lost.** To digest every ID is simpler, but a new worker's retry would then miss what an old one had published, in every upgrade.

**Tests.** `fanout/backbone/id_test.go`.

**Cost.** An ID with a line break, or white space at an end, that 63ae1b46 published and this release retries within five minutes, makes two messages. Neither the proxy nor the examples make such IDs.
