# G10: headers for the proxy reached the client

**Found by:** a tester of the proxy.

**How it showed.** `Set-Meta-*` came through in a 103 and in a plain response, and `Grip-*` in a trailer.

**Cause.** `Set-Meta-*` was dropped only from an answer to `OPEN`, and nothing looked at trailers.

**Fix.** Both kinds are dropped from every head, from the trailers, and from the list that announces them.

**Tests.** `TestNoPartOfAnAnswerShowsWhatIsForTheProxy`.

**Cost.** None.
