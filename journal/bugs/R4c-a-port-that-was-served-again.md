# R4c: a drain said that a port was unserved when it was not

**Found by:** a tester of the trials. The last release has it too.

**How it showed.** The only target's agent restarted in a drain with a deadline. About one such drain in eight exited 1 and said that some clients now fail. None did.

**Causes.** The new agent answered a probe when one port's worker had linked again and the other's had not. And the drain's last word went by that probe, however old it was.

**Fix.** An agent that has just started, and sees the beacon of a worker that has yet to link, says that it is still checking. A source already waits up to a second for that.
A drain that did give buckets to a gateway that lacked a port asks that one again at its end. If it gets no answer, the last one stands.

Either alone leaves a gap. A drain with no connections ends before the worker has linked, and a worker on a busy host can take longer than the second.

**Tests.** `TestANewAgentIsStillCheckingAPortWhoseWorkerHasYetToLink` and `TestADrainSaysThatAPortIsUnservedOnlyIfItStillIs`.

**Cost.** One more probe, only in a drain that was about to fail. A port that was unserved for a part of the drain, and is served at its end, no longer fails it.
