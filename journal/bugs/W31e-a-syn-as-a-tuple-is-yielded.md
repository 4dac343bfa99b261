# W31e: a SYN was answered as its tuple was yielded

**Found by:** W31e: the simulation. W31g: first listed by the fix's author, from reading.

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

## W31g (narrowed, and open): unless that agent never acts on the note

Found by reading. If the agent died between the fence and the note, the next one did not know that the tuple was only just yielded. No ordinary schedule has shown it: it takes a SYN and a crash within the same few milliseconds.
So we rigged the simulation to wait up to 1.5 s before 4 in 10 such fences, and to kill the agent straight after. That reset a client in 90 of 110,000 schedules.

**Fix.** A new agent takes back a forwarded tuple for which the last one left a note. No SYN is answered behind the fence, so a straggler of a handoff has none.
That alone left 86 failures, since a new agent first destroyed any open socket on a forwarded tuple. In a quiet bucket it now reads the notes before that, which left one.

**Tests.** `TestANewAgentTakesBackATupleWhoseSYNWasAnsweredAsItWasGivenAway` lost its mark. `TestANewAgentEndsAForwardedTuplesSocketUnlessItHasJustAnsweredItsSYN` fails without the second half.

**Cost.** The losing request socket may repeat its SYN-ACK while no agent runs, and that is noted too. The tuple is then contested again, as if it had never been yielded.

**Review.** Tests fail with either half undone. By reading, an ordinary restart takes no straggler's tuple: an agent reads the notes before every event, and the next does not read them again.
An unvoted socket sends no SYN-ACK, so it is still destroyed, before any worker is heard.
It takes a stale request socket on that very tuple, as one that a flood made the ledger forget. In the core, the holder then had its tuple back after 10 s, and got copies from the moment that the store named it. With no store, its client would wait for one.

**What is left.** The note may be lost: a flood overflows the ring, or an agent reads it and dies before it has lifted the fence. `TestAnOwnerTakesBackATupleThoughItHasMissedTheNoteOfItsSYN` is expected to fail.
A socket alone proves nothing, since it may be the one that lost. The owner could seal every listed tuple before it decides, as a holder does (W29f), which was not built.
That doubles the writes of each failover, and an owner has no other use for a seal, so every path would have to remove one.
