# W72: a snapshot came after its channel's later messages (W72b is open)

**Found by:** a tester of the proxy and the log.

**How it showed.** A backend answered `unsubscribe` a, `subscribe` b, and a snapshot of b. Meanwhile b had changed, and then somebody spoke on a. Ten clients of ten got the update, the chat, and last the snapshot, which overwrote the update.

**Cause.** An `unsubscribe` waits until the client has all that was published before the answer. The new channel begins before that wait, or the old one's messages would overtake it ([L6](L6-places-in-the-log.md)).
So all its messages up to the answer came before the snapshot, whenever the client was owed anything.

**Fix.** The wait ends at the last message of the client's other channels, and the new one's later messages follow the snapshot (`proxy/internal/hold/snapshot.go`). If the proxy cannot find that message, it waits as it did.

**Tests.** `TestASnapshotWaitsOnlyForTheChannelsThatTheClientHad`, for every order of four publications, and `TestAChannelThatOneAnswerJoinsAndLeavesIsWhole` fail without the fix.
1,500 random answers gave the same publications in the same order with it and without. In 22, the backend's message came sooner.

**Cost.** Such an answer reads the old channels' messages since its request once more, which may take a round trip to the router.

## W72b: the tester's own case stays

The log has the update before the chat. The `unsubscribe` puts the chat before the rest of the answer. The snapshot must come before the update. That is a circle, so no proxy can keep all three and deliver both messages.

| to give up | what the client gets | forbidden by |
|---|---|---|
| the chat | it loses a message that the guide promises, silently | `TestAClientThatChangesChannelsMissesNothingOfEither` |
| the log's order | chat, snapshot, update | P89, and that test |
| the `unsubscribe`'s place | a channel's message after the reply that says it has left | L6, and that test |
| the snapshot's place, as now | update, chat, snapshot | `TestASnapshotPrecedesItsUpdatesThoughTheOldChannelSpokeLater`, which is expected to fail |

The proxy cannot tell a snapshot from a reply that only says "done", for which the present order is right. The tester proposed the first row, which trades a wrong order for lost data.
It is the same if the `subscribe` comes first and the snapshot after the `unsubscribe`: the new channel is then one of those that the `unsubscribe` waits for, even if the old one is quiet.

A backend has no circle if it answers `subscribe`, snapshot, `unsubscribe`. Both channels are then whole and in order, and the snapshot is first (`TestASnapshotBeforeTheUnsubscribeWaitsForNothing`). The guide now says so.
