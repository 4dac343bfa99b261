# L9: the backlog that a move left ended the connection

**Found by:** the review of 10ca791.

**How it showed.** A client that paused was reset after 229 KB of 4 MB. One that read steadily saw a later write time out, or got no close frame. None of that happened without a move.

**Cause.** A move completes a blocked `Write` by keeping its bytes. The wait for them then fell on whatever came next: `Linger`, the next write's deadline, or the second that a layer allows for its last words.

**Fix.** The backlog has the patience of the writes that made it, and that travels (`backlog.go`). `Linger` comes on top. A later `Write` waits for the backlog until its deadline, and then joins it and succeeds. The deadline starts afresh.
It times out only once the client has taken nothing for longer than either write would have waited. Last words join at once. Closing on a `Write` that is waiting ends the patience, as it would have ended the first.

A read deadline had the same fault: an idle timeout that follows a large answer ran while the client was still receiving it. If nobody was reading when the move took the `Write` over, a read deadline
now runs from when the backlog has left. A handler with a reader of its own never waited for the `Write`, and keeps its deadlines.

**Tests.** `TestAReadDeadlineWaitsForWhatAMoveTookFromAWrite`, `TestLingerSparesWhatAMoveTookFromAWrite`, `TestADeadlineSparesAWriteBehindWhatAMoveTook`, `TestLastWordsQueueBehindWhatAMoveTook`. Two older tests asserted the bug:
`TestAClientThatNeverReadsGetsAResetNotAShortStream` and `TestAWriteBehindTravelledBytesKeepsItsDeadlineAndOrder` made their backlog with a `Write` that had no deadline. They demand the same as before, of a backlog that has a limit.

**Cost.** If the `Write` had no deadline, a client that answers but never reads keeps its socket and up to 8 MiB for good, as it would have kept the handler.
A `Read` can outlast its deadline, by as long as its handler would have been in `Write`.

**Review.** A second engineer found that a later `Write` still timed out if it was too large to join the backlog. It now waits as the first would have
(`TestADeadlineSparesAWriteThatIsTooLargeToJoinTheBacklog`). The two changed tests still demand the reset, the timeout and the order.
