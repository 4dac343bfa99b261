# L6: the backend's orders had no place in the log

**Found by:** L6: the review of 10ca791. L6b, L6c and L6e: reviewers of the fixes. L6d: the fourth check of the promises.

**How it showed.** The backend published, got 200, and answered `CLOSE`: 49 of 50 clients closed cleanly without the message. With a slow link to the log, a new stream
missed what was published after its answer, and a client got what was published after it was unsubscribed.

**Cause.** An order took effect wherever the hub happened to be.

**Fix.** The proxy asks for the log's head before each request, and a subscription begins there. An unsubscribe or a close comes at the head after the answer: the rest of
the answer waits, and can move, until the client has been given all up to there. If the log is slow to say, the request goes ahead, and the place is found afterwards
by the log's own timestamps (`HeadAt`). See `proxy/internal/hold/place.go`.

**What would not do.** The hub's own head is a few milliseconds old, so a client would get what was published before it asked. Waiting for the log would stop every request
when it is away. `End` stops at the hub's head, which after a slow answer is too late. And a channel that begins in the past would come out of order with the client's others,
so those are held during a request, for a bounded time, or 1 MiB.

**Tests.** `TestASubscriptionBeginsWhereItsRequestDid`, `TestACloseFollowsWhatWasPublished`, `TestPlacesAreFoundThoughTheLogIsSlowToAnswer`,
`TestAnAnswerWaitsItsTurnBehindASlowClientAndMovesMeanwhile`, and in `fanout`, `TestTopicsBeginAndEndAtTheirPlaces`.

**Cost.** A shared round trip to the log before each request, and at most 100 ms as the log goes away. Publications wait for their client's own request.
Unsubscribing and closing now need the log, and end in 1011 without it.

**Review.** A client that changed rooms, by `unsubscribe` and then `subscribe`, silently missed the new room's first messages: the old room's last had overtaken them.
Those channels now begin before the wait (`TestAClientThatChangesChannelsMissesNothingOfEither`).

**L6b.** They were still skipped if a message of the backend's came between the two, or after a hold of 1 s: a channel began after the last message that the client had been sent,
to keep the log's order across channels. It now begins at its request whatever has been sent. Only a channel that the same answer has ended begins where that ended, or it would repeat.
Tests: `TestAMessageBetweenLeavingAndJoiningCostsTheNewChannelNothing`, `TestASlowAnswersChannelMissesNothing`, and against repeats, `TestAChannelThatIsLeftAndJoinedAgainRepeatsNothing` and `TestATopicThatBeginsLateSkipsAndRepeatsNothing`.

**Second review.** That fix broke P89: those first messages came after later ones of other channels. Random answers, under one publisher and moves, showed it within 40 rounds.
And a client that left its only channel, moved to a proxy far from the log, and joined again, got its last message twice (`TestAChannelThatIsJoinedAgainAfterAMoveRepeatsNothing`).
Both are repaired, and thousands of such rounds then had no repeat, no disorder and no close. See `overtake.go`.

- If a message comes between leaving and joining, the proxy looks in the log for the new channel's first, and the old one ends there. That place is still between the request and the answer.
  When the channels overlap, nothing can give all of both in order: the old one would be heard after its `unsubscribe` (L6), or the new one before its `subscribe`. We tried the second, and the audit's `proxy-backend` caught it.
- No message is ever sent after a later one: the client is closed with 1011 instead (`TestASlowAnswersChannelIsNeitherSkippedNorOutOfOrder`). With a hold of 1 s, that round closed 20 clients as its backend caught up, so the hold is 5 s.
  To hold for every whole answer would stall all of a client's channels behind a backend that has hung.

**Cost.** Publications wait up to 5 s for their client's own request. That close remains, when an answer that subscribes takes longer, or 1 MiB is waiting, and both old and new channels were busy meanwhile.
The proxy then holds for twice that answer's time, so that a slow backend does not close the same clients for ever. An answer that leaves, speaks and joins waits for one more round trip to the router,
and its client may not get the old channel's last messages from during that request, as 0.1.0's guide allowed.

**Third review.** That close broke P90. A backend that restarts behind a socket that stays open leaves requests unread for more than 5 s, and a client that was joining a channel just then was ended.
The hold now begins again at `100 Continue`, and the new channel after what the client has been sent by then: the backend knew nothing of the request before that (`TestARequestThatWaitsForARestartingBackendClosesNobody`).
10,000 random answers under moves lost nothing but what is said above. The two `TestASlowAnswersChannel` tests now read the request before they stall, since a slow answer is what they mean.
So publications can wait for two holds in one request, and a new channel may lack what was published while its request lay unread. The close remains for a backend that is slow once it has asked, and, by reading, for a client that swaps one of 256 busy channels for another.

**Fourth review, of the tests.** Two had been loosened, and are as they were.

- `TestASlowAnswersChannelMissesNothing` again stalls with the request unread, and also with it read. Both pass.
- `TestAMessageBetweenLeavingAndJoiningCostsNoPublication` was put back, and failed (L6c, below). The log has `joined` on the new channel, then `left` on the old, and the answer says `done` between leaving and joining.
  The log's order puts `joined` before `left`, the unsubscribe `left` before `done`, and the subscribe `done` before `joined`. That is a circle, so no proxy can deliver all three.
  It can break an order, and a snapshot in `done` would then overwrite newer changes; or close every client that changes between busy channels; or drop the tail of a channel that the client is leaving, as it does.

`TestASlowAnswersChannelIsNeitherSkippedNorOutOfOrder` cannot go back: with the request unread, it would demand the close that P90 forbids.
The last repair was attacked with 90,000 random answers, under moves, slow clients, stalls before and after `100 Continue`, cuts from the log and its restarts. Nothing was lost, repeated or out of order.
Five times, only in rounds with cuts, a channel began with a message from just before its request, as it may when the log is slow to give its head.

**Fifth review.** L6c's test was wrong. It wanted `joined`, `left`, `done`, so a channel's message before the `done` that precedes its `subscribe`, and the test beside it wants the opposite of the same input.
The answer unsubscribes before it subscribes, so the old channel's end is at or before the new one's beginning. To hold both `joined` and the later `left` it would have to be after. A close would deliver no more.
So the client has a gap in neither channel: it has changed at one place in the log, between the request and the answer, and 0.1.0's guide promised no more.
`TestAMessageBetweenLeavingAndJoiningCostsNoPublicationThatHasAPlace` replaces it. For every order of four publications, it demands all that any such place allows.

The early channels were a wrong answer. `HeadAt` read the log's clock once, and if a cut held that answer up, the range was as wide as the delay, up to 2 s. So a message could follow a snapshot that already had it,
or follow an `unsubscribe`. It now asks again for as long as that gets quicker (`TestOneSlowAnswerDoesNotBlurTheLogsClock`), at the cost of a round trip or two, after a cut or on a slow link.
With more cuts, 94,000 random answers began 171 channels early, by up to 103 messages. With the fix, 92,000 began one, by one.
The quickest of those round trips remains. The two hosts' clocks cannot be compared more closely, so a message just before the request looks like one just after it, and early is better than a gap.

**L6d: the close, in the audit.** On a busy host, `proxy-outages` met that close with one client, as its backend worked off a backlog. The log cannot serve such a late channel: the client already has a later
message of another, so the old ones would come out of order. Only holding prevents that. The hold is now 20 s from when the events leave, or from a request that has none. That outlasts the default timeout of 15 s,
so lateness alone closes nobody whom the timeout would not. It is still 5 s for a request that lies unread. Tests: `TestASlowAnswerThatSubscribesClosesNobody`, `TestPublicationsAreHeldUntilARequestTimesOutByDefault`.

**Cost.** A client's publications wait up to 15 s, not 5, behind its own slow request, or its backend's keep-alive. So they do while a backend that ignores `Expect` restarts behind an open socket.

**Left.** The close remains at 1 MiB, and past 20 s under a longer timeout (`TestAnAnswerThatSubscribesAfterMuchWasPublishedClosesNobody`). Until the answer, the proxy cannot tell whether it will subscribe.
With no limit in bytes, a client of a busy channel would be closed as slow at 4 MiB, even by an answer that adds nothing. We tried no limit in time, and `TestWhatIsPublishedIsNotHeldForASlowAnswer` forbids that.

**Review of the longer hold.** No fault was found. Its tests fail at 5 s, and pass under the race detector. By reading: a client still has at most 1 MiB held, and delays only its own publications.
A drain waits for the request, as it did, and not for the hold, which ends with that request.

## L6e: that round trip is a known issue

The guide promises a new channel "nothing older" than its request, so a sentence that allows a round trip is a weaker promise. `TestASlowLogGivesANewChannelNothingOlderThanItsRequest` is expected to fail.

**Why it stays.** Take a link whose trips last d. In one run the questions are slow, and a message is published d/2 after the request. In another the answers are slow, the log's clock is d ahead, and it is published d/2 before.
The proxy gets the same bytes at the same times in both, so it gives the message in both, or leaves a gap in the first. It could instead hold every request until the log answers, so that the log's failure stops all traffic,
or close the client, which breaks P89.

**Found on the way.** All of `HeadAt`'s search had the 2 s of one question. With trips of 150 ms and 256 messages it never ended, broke the proxy's link at each try, and the client was closed with 1011.
Each question now has its own 2 s (`TestTheLogsClockIsFoundOverASlowLink`). That costs nothing.
That repair let a search outlast its caller's deadline, so it now looks at the context before each question (`TestASearchOfTheLogsClockEndsWithItsContext`).
A review read that and ran its test, and found no fault: a search that is cut short returns an error, and leaves the link alone.

**Second reading of L6c's test.** The old one was wrong: it and its neighbour wanted opposite things of one input, and no order of the three messages keeps both the log's order and the backend's.
The new one is exact. It failed when the old channel was made to end at the answer, at the request, or one publication early.
