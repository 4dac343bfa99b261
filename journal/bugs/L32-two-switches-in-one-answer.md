# L32: an answer that changed two channels cut the old ones short

**Found by:** a tester, from another tester's lead.

**How it showed.** A backend answered `unsubscribe a`, `subscribe b`, a snapshot, `unsubscribe x`, `subscribe y`, a snapshot. Messages of a and x that had got 200 before that answer never came, and the client was not closed.
The guide says that both channels are whole if the two orders are next to each other. That breaks P89.

**Cause.** [L6](L6-places-in-the-log.md) cuts an old channel where a message must come between it and a new one. Any message between the answer's first `unsubscribe` and any later `subscribe` counted, and cut every old channel.

**Fix.** Only a message between an `unsubscribe` and the next `subscribe` cuts, and the pairs that follow it are whole again. Otherwise all the new channels begin ahead of the old ones' last messages.

**Test.** `TestAnUnsubscribeNextToASubscribeLeavesItsChannelWhole` fails without it, in 18 of its 28 cases.

**What failed.** At first those later pairs waited for all that preceded the answer. The tester of that fix saw a snapshot follow its updates, though the old channels were quiet. They now wait only for the old channels' last (`TestASnapshotAfterATangleWaitsOnlyForTheOldChannels`).
The next tester showed that they must not wait for one that was cut (`TestASnapshotAfterATangleDoesNotWaitForAChannelThatWasCut`).

**Cost.** A second snapshot may now follow its channel's first messages, as the first could (W72b). A saved plan has one more field, and an older proxy that is handed one may close its client with 1011.
An answer that does have such a message still cuts every channel that it ends before that, and those after it too if it begins a cut one again.
A later pair's snapshot also waits for the channels that the client keeps, as the first pair's does. A third tester saw that put it behind an update in 60 of 3,000 random answers of that shape, while 273 were no longer cut. So it is with `unsubscribe`, `subscribe`, a snapshot, `subscribe`, a snapshot, which used to be in order. That is W72b, and is left, since the old bug lost messages.
