# W31e: a SYN was answered as its tuple was yielded

**How it showed.** Seed 223222004. After a failover an owner asked its kernel about a tuple, saw nothing, and gave the tuple to a holder. A new client's SYN was answered in between.
The owner destroyed that request socket, read the note of its SYN-ACK, and took the tuple back. The client was reset.

**Cause.** The owner destroyed whatever had the tuple before it had read the notes. Taking the tuple back saved only a cookie.
And it took one back only within a second of its decision, so a longer pause before the fence lost even that client.

**Fix.** It fences, flushes the notes, and then destroys only what it has not taken back. Any note that is read before the next Tick takes the tuple back, however long the agent was paused.
A second look would not do: it cannot tell a new half-open socket from the one that lost.

**Tests.** `TestAHandshakeFromJustBeforeTheFenceKeepsItsTuple` fails without either half. The seed passes. With the flush drawing no dice, it has the same schedule up to the fence, and passes too.
The core's test helper `step` now answers that flush, and one transcript shows the new order. Their assertions are the same.

**Cost.** One more read of the notes, for a list that wins a tuple which the owner had too.

**Review.** Nothing was found. Tests fail with either half undone, and without the flush. The real agent was traced through `TestAForgedSYNHarmsNoLiveConnection`:
it destroyed each losing request socket straight after the flush. Only read: a crash between the two, which leaves what one just after the fence always left.

## W31g (open): unless the note is never read by that agent

Found by reading. If the agent dies between the fence and the note, the next one does not know that the tuple was only just yielded. Nor is there a note if a flood has overflowed the ring.
`TestANewAgentTakesBackATupleWhoseSYNWasAnsweredAsItWasGivenAway` is expected to fail. No schedule has shown it: it takes a SYN and a crash within the same few milliseconds.

Two fixes were weighed, and neither built. A new agent could take back any forwarded tuple for which it finds a note, but it cannot tell those from the stragglers of a handoff, whose clients are alive.
Or the owner could seal every listed tuple before it decides, as a holder does (W29f). That doubles the writes of each failover, and an owner has no other use for a seal, so every path would have to remove one.
