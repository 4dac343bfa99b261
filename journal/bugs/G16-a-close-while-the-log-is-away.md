# G16: a client that closed while the log was away missed its last messages

**Found by:** a tester of the proxy, by reading.

**How it showed.** A message was confirmed through another proxy. A client whose own proxy was cut off from the log then closed, and got a clean close without it.

**Cause.** The proxy waited 100 ms for the log's head, and then took the last that it knew of. If the backend hung, it did not ask at all.

**Fix.** Both paths wait until the log has been silent for 15 s, and the client can move meanwhile. If the head is still unknown, the close is answered with 1011.

**Tests.** `TestAClientsCloseFollowsAllThatWasConfirmed`, `TestAClientsCloseIsNotCleanIfTheLogStaysAway`.

**Cost.** A subscriber's close takes as long as an outage of the log, up to 15 s. After that it is unclean, even if nothing was published.
