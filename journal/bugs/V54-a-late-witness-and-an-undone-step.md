# V54: a late witness, and a step of the log's clock that is undone

**Found by:** a review of the limits that the documents admitted.

## A gap before the end: no fix is possible

Until the only witness returns, every disk, memory and message that the subscriber's proxy can reach is the same as after a power loss that lost nothing ([L3](L3-log-goes-back.md)).
To spare the gap, the log would have to serve nobody after a power loss until every publisher had returned. One may never do so, and one that came after the snapshot is on no list.

`TestASubscriberThatReturnsBeforeTheOnlyWitnessIsGivenNoGap` is expected to fail.

## An undone step: fixed, unless it is small (V54b)

**How it showed.** By reading. A proxy that was cut off at an `unsubscribe` finds its place afterwards, by the messages' stamps. If its readings before and after agreed, it believed them all, and dropped messages that only seemed later.

**Fix.** The stamps on either side of the place must lie in order between the last message that was known and the present. If not, the whole range is in doubt, and a client whose channel has a message there gets 1011.

**Test.** `TestAStepOfTheLogsClockThatIsUndoneLeavesMessagesInDoubt`.

**Cost.** Up to three more questions, when the log was slow at an `unsubscribe`.

A step that keeps the stamps in that order is [V54b](V54b-a-small-undone-step.md).
