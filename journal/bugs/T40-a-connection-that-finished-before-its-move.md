# T40: a test's connection finished before its last moves

**Found by:** CI. `TestRepliesThatTheClientHasNotTakenFollow`, of the Python example, said "relaytest: the worker holds no connection". It failed 23 of 983 runs on busy cores.

**Cause.** The test. We first blamed `relaytest`, for asking before the worker had accepted. But `Dial` waits for that, and a log showed that the first seven moves had passed.
The client sends 20 MB and a FIN, and takes the replies slowly, with a move after each 2 MB. The kernel grows the receive buffer of a reader that comes late, up to 32 MB here.
Once the rest of the replies fitted, the worker sent its FIN and was done. With a buffer of 8 MB the eighth move failed 3 of 3 times.

**Fix.** The client sets its buffer to 512 KiB, so the last replies cannot all have left the worker. No check has changed. We found no other test that moves a connection whose end depends on a buffer that can grow.

**Test.** The same one.
