# R2: a failure after `Close` was not reported

**Found by:** a review of 6ddb613d's design, and then a tester's script. `open` closed each resumed connection and then returned an error. The drain exited 0, and 500 of 500 clients were cut off. The edge does the same for a pair that it cannot restore.

**Cause.** The failure was reported through the connection, and a closed one ignores all calls. The agent also ignored a report about a socket that it no longer knew.

**Fix.** `Close` notes on the socket that it was an arrival whose client was still there, and a later failure is reported all the same. An error from `open` counts whatever it has written. The agent finds the socket in the handoff's record.

**Tests.** `TestAnArrivalsFailureCountsWheneverItComes`, `TestATargetWatchesWhatItsWorkerHasTakenUp`.

**Cost.** Two more system calls when a connection that has moved is closed.
