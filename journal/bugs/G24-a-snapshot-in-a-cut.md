# G24: older updates followed a snapshot that was asked for while the log was cut off

**Found by:** a tester of the proxy.

**How it showed.** In a cut of 8 s, a client joined its channel again. It got the snapshot of version 6, and then the updates from 2 to 6.

**Cause.** [G5](G5-a-snapshot-out-of-place.md)'s fix waited only for the messages that the proxy had heard of.

**Fix.** Once the log is back, the proxy finds the head at that request by the messages' stamps, as it does for an `unsubscribe`. If the channel has a message in the 100 ms before, the client gets 1011.

**Test.** `TestNoOlderUpdateFollowsASnapshotThatWasAskedForInACut`.

**What failed.** To close every client whose channel had a message in the cut. `TestALogThatStaysAwayStopsNoTrafficAndGivesNoChannelAWrongStart` rightly refused that.

**Cost.** Such an answer waits for the log, and its client gets 1011 if that stays away for `--backend-timeout`, as for a new channel.
