# K22: a pacing limit outlives its agent

**Open.** No fix has been tried.

**Cause.** Only a timer in the agent lifts the limit.

**Test.** `TestABrakeDoesNotOutliveItsAgent`, which is expected to fail.
It activates a braked socket with no timer, and opens and closes another `repair.Host`. No agent runs in it.

**The fix to try.** Have a worker lift a marked limit from its sockets whenever it links to a new agent. The test must then move to the library.
