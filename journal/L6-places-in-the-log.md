# L6: the backend's orders had no place in the log

**How it showed.** The backend published, got 200, and answered `CLOSE`: 49 of 50 clients closed cleanly without the message. With a slow link to the log, a new stream
missed what was published after its answer, and a client got what was published after it was unsubscribed.

**Cause.** An order took effect wherever the hub happened to be.

**Fix.** The proxy asks for the log's head before each request, and a subscription begins there. An unsubscribe or a close comes at the head after the answer: the rest of
the answer waits, and can move, until the client has been given all up to there. If the log is slow to say, the request goes ahead, and the place is found afterwards
by the log's own timestamps (`HeadAt`). See `proxy/internal/hold/place.go`.

**What would not do.** The hub's own head is a few milliseconds old, so a client would get what was published before it asked. Waiting for the log would stop every request
when it is away. `End` stops at the hub's head, which after a slow answer is too late. And a channel that begins in the past would come out of order with the client's others,
so those are held during a request, for at most 1 s or 1 MiB.

**Tests.** `TestASubscriptionBeginsWhereItsRequestDid`, `TestACloseFollowsWhatWasPublished`, `TestPlacesAreFoundThoughTheLogIsSlowToAnswer`,
`TestAnAnswerWaitsItsTurnBehindASlowClientAndMovesMeanwhile`, and in `fanout`, `TestTopicsBeginAndEndAtTheirPlaces`.

**Cost.** A shared round trip to the log before each request, and at most 100 ms as the log goes away. Publications wait for their client's own request.
Unsubscribing and closing now need the log, and end in 1011 without it.

**Review.** A client that changed rooms, by `unsubscribe` and then `subscribe`, silently missed the new room's first messages: the old room's last had overtaken them.
Those channels now begin before the wait (`TestAClientThatChangesChannelsMissesNothingOfEither`).

**L6b.** They were still skipped if a message of the backend's came between the two, or after a hold of 1 s: a channel began after the last message that the client had been sent,
to keep the log's order across channels. It now begins at its request whatever has been sent. Only a channel that the same answer has ended begins where that ended, or it would repeat.
Tests: `TestAMessageBetweenLeavingAndJoiningCostsNoPublication`, `TestASlowAnswersChannelMissesNothing`, and against repeats, `TestAChannelThatIsLeftAndJoinedAgainRepeatsNothing` and `TestATopicThatBeginsLateSkipsAndRepeatsNothing`.

**Second review.** That fix broke P89: those first messages came after later ones of other channels. Random answers, under one publisher and moves, showed it within 40 rounds.
And a client that left its only channel, moved to a proxy far from the log, and joined again, got its last message twice (`TestAChannelThatIsJoinedAgainAfterAMoveRepeatsNothing`).
Both are repaired, and 2,800 such rounds then had no repeat, no disorder and no close. See `overtake.go`.

- The proxy looks in the log for a message between leaving and joining. Only if the channels overlap does it send that after both, as if the answer had subscribed first. To send it before both would deliver after an unsubscribe, which is L6.
- No message is ever sent after a later one: the client is closed with 1011 instead (`TestASlowAnswersChannelIsNeitherSkippedNorOutOfOrder`). To hold for every whole answer would stall all channels for up to 15 s.

**Cost.** That close, when an answer that subscribes takes over 1 s or 1 MiB, and both old and new channels were busy meanwhile. The proxy then holds for twice that answer's time, so that a slow backend does not close the same clients for ever.
An answer that leaves, speaks and joins waits for one or two more round trips to the router.
