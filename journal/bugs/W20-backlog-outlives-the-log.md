# W20: a move closed a subscriber that was only 1 MiB behind

**Found by:** the review of 10ca791.

**How it showed.** The log had turned over on other topics since it stopped reading. A move, even an aborted one, ended it as slow.

**Cause.** `Leave` drops the queue, which held the only copy.

**Fix.** Routers tell hubs which messages have had half their time in the log. A subscriber that holds one is `Expiring`, and Tidewater, the proxy and
the chat then write its queue out, to travel with the connection.

**Tests.** `TestABacklogThatTheLogHasDiscardedTravels`, `TestMessagesThatTheLogHasDiscardedMoveWithTheirClient`.

**Cost.** Such a connection carries up to 4 MiB more. Others carry nothing more.

**Review.** The log turned over three times behind one sleeping client, with an abort and three moves after each. It got every message.
