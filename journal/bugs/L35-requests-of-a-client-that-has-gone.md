# L35: Tidewater dropped the last requests of a client that had gone

Since fixed: see [cause 1](cause-1-connections-that-have-ended.md).

**Found by:** a tester, from another tester's lead.

**How it showed.** A client sent 200 `PUB`s, saw TCP acknowledge them all, and closed. 128 were published. No fault or move was needed. It is [L5](L5-last-messages.md), in the example.

**Cause.** The first reply drew a reset. The next write failed, and that ended the connection with its input unread.

**Tried, and undone.** The outbox discarded what a reset connection could not take, and its requests went on until `Read` ended them. All were then published.
But a reset socket cannot move. The tester of that fix had four clients send `PUB` and `PING` in turn for 5 s, and then reset. That failed a drain on a healthy fleet, and so did a departed subscriber while the backbone was paused.
That any client can fail a drain is worse than that one loses requests to which it never saw a reply.

**Not tried.** To skip all but such a client's `PUB`s, and send those in batches. That would shorten the wait a hundredfold, but not bound it.

**Test.** `TestAClientThatHasGoneHasAllItsPubsSequenced` is expected to fail.

## L35b: the chat example did the same (narrowed)

**Found by:** a tester of the clients. A member said 200 lines and closed, and 58 reached the room. A failed write ended the reading at once.

It now reads on for 5 s, which is all that a drain must wait. What it has not published by then is still lost, for the reason above. `TestTheLastLinesOfAMemberWhoLeavesAreHeard` fails without that.
