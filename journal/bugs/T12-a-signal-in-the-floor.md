# T12: a signal ended the bench's floor

**Found by:** CI, on a busy host.

**How it showed.** `TestTheEchoLoadIsDrainedAndPriced` failed with "interrupted system call", after its drain had passed.

**Cause.** The floor's sockets have timeouts, and Linux restarts no call on such a socket after a signal. Go sends itself signals. The bare error can only have come from a `connect` or an `accept`.

**Fix.** Those calls, and the reads, are repeated. No limit or workload has changed. `TestASignalDoesNotEndARead` fails if they are not.
