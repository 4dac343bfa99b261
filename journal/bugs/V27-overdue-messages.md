# V27: messages for a dead route took every turn

**Found by:** a review of the limits that the documents admitted.

**How it showed.** By reading: each such client tried five times a second for ever, in the same queue as the living.

**Cause.** [L30c](L30c-ends-that-crowd.md)'s share covered only ends.

**Fix.** The messages of a client that has been closed for an outage keep to that share too. So do the ends of WebSockets that failed to open.

**Tests.** `TestOverdueMessagesKeepToTheirShareOfTheBackend`, and for a client that floods a stopping proxy, `TestAFloodDoesNotKeepAStoppingProxyListening`.

**Review.** A call that hung kept its place in that share for over five minutes, so 32 of them stopped all the others. It now gives that up when it gives up its turn (`TestAnOverdueCallThatHangsGivesUpItsShare`).

**Cost.** After a long outage, those clients' first calls have a sixteenth of the turns.
