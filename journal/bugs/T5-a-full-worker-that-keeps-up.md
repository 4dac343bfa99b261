# T5: a test demanded that a full worker fail to lend

**Found by:** CI.

**How it showed.** `TestRunningOutOfDescriptorsUnawaresLosesNothing/gw1_worker` failed once in CI: "nothing ran out". All 90 connections had moved, and no client was harmed.
In 16 further runs, 24 to 40 stayed at first.

**Cause,** by reading. A worker at its limit lends with a few spare descriptors, and each is free again once it has been sent. If the sending keeps up, nothing stays.
The test took a stay for its proof that the worker was full.

**Change.** The test is otherwise the same. It accepts a run with no stay only if it saw all 256 of that worker's descriptors in use, the drain exited 0, and every connection moved.
Its other three cases still need a stay or an abort to be counted.

**Review.** A second reader agreed that the test was wrong. That case no longer catches a stay that went uncounted, or shows that a loan was ever declined.

**Made strict again.** The worker's own log now says whether it declined a loan for want of a descriptor. If it did, the agent must have counted a stay or an abort, as at first.
If it did not, the drain must have moved everything, and the worker is filled and drained again. Eight rounds with no decline fail the test. Every round has the old limits, load and checks.

**Review of that.** It failed in its first round with an agent that counted no stay, and with a library that closed a connection which it could not lend.
