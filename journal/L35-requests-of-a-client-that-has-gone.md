# L35: Tidewater dropped the last requests of a client that had gone

**Found by:** a tester, from another tester's lead.

**How it showed.** A client sent 200 `PUB`s, saw TCP acknowledge them all, and closed. 128 were published. No fault or move was needed. It is [L5](L5-last-messages.md), in the example.

**Cause.** The first reply drew a reset. The next write failed, and that ended the connection with its input unread.

**Fix.** The outbox discards what a reset connection cannot take. Requests go on, here or after a move, until `Read` ends them. Any other failure of a write still ends the connection, since that client may be alive, and would get a gap.

**Test.** `TestAClientThatHasGoneHasAllItsPubsSequenced` fails without it.

**Cost.** While the backbone is away, such a connection waits for it, as one that is half-closed does.
