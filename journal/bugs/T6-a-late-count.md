# T6: relaytest counted a connection late

**Found by:** a run of the tests; whose is not recorded.

**How it showed.** On a busy machine `TestTheWebsitesClientsSurviveAHundredMoves` said that one connection was made during the moves. Repeated at a low priority, it did so in 17 runs of 1,111.

**What it was not.** We first blamed Go's client, for dropping a connection whose write was slow. A spy on its sockets saw no close and no failed read in any of the 17.

**Cause.** A worker serves a client before its report of that client has reached the agent. `Fleet.Accepted` did not wait for such reports, so the count before the moves was one short.
The count after them could be short too, and so hide a client that had connected again.

**Fix.** `Accepted` catches up with every worker first, as `Count` does. Then 721 runs of 721 passed. The website's test is unchanged.

**Test.** `TestAcceptedCountsAClientAsSoonAsItIsServed`. **Cost.** None.

**Review.** Without the fix its test failed ten times of ten. With it, `Accepted` was right during moves and after listeners had closed, 20 times with `-race`. It now fails a test whose worker never answers, as `Count` does.
