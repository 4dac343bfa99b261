# W51: a move cut an event stream whose handler sent early hints

**Found by:** a tester, from another tester's lead.

**How it showed.** A `Resumable` handler began with status 103. A drain cut 20 of its 20 streams, and exited 0. That breaks P79 and P4.

**Cause.** On a resumed stream, any status but 200 was taken for a refusal.

**Fix.** There, an informational status other than 101 is ignored. The client has had the final head.

**Test.** `TestAStreamMovesThoughItsHandlerSendsEarlyHints` fails without it.

**Cost.** None.
