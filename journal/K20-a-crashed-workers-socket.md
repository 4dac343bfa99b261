# K20: a crashed worker's socket fails a drain

**Open.** No fix has been tried.

**Cause.** The socket has no descriptor, so it cannot be dumped, and ending it would lose what the worker wrote.

**Test.** `TestACrashedWorkersSocketDoesNotFailADrain`, which is expected to fail.
In the core, it is still a blocker after 35 s. The reset for what its client sends later is not tested; any Linux server sends that.

**The fix to try.** Have the agent keep a descriptor of each socket, so that it can move one that has no worker. That doubles the descriptors. Failing that, count bytes that the client takes as a drain's progress.
