# W31b to W31d: an earlier handshake used up a new one's time

**Found by:** the simulation.

## W31b: one that a restart only supposed

**How it showed.** Flood 210210073, which fails on earlier code too. A drain gave up a SYN cookie 0.7 s after its client's first SYN-ACK, and that client was reset.

**Cause.** A new agent supposes that a straggler with no socket is a cookie, and waits 10 s for it. This one's connection had ended. In a drain, a tuple's unfinished handshakes share one allowance,
so the next client on that port got only what was left. It needs no flood.

**Fix.** A supposed handshake does not count as the tuple's first. One that has a half-open socket does.

**Test.** `TestAHandshakeThatARestartOnlySupposesTakesNoTimeFromTheNext` fails without it. The seed passes, with the same schedule up to that moment.

**Cost.** A SYN for such a tuple, within 10 s of an agent's restart, can hold a drain up for 10 s more, once.

## W31c: so did an old half-open socket

**How it showed.** Deserted drain 2^61 + 220400423, on earlier code too. A client's SYN replaced a socket that had been half-open for 12 s. Its bucket left half a second later, and the drain gave it up at once.

**Cause.** The agent cannot tell that SYN-ACK from a repeat, which bought no time.

**Fix.** Until its bucket has left in a drain, every SYN-ACK starts the 10 s afresh, as every cookie already did. After that, repeats buy nothing, as before.

**Test.** `TestAHandshakeOnAHalfOpenTupleHasItsTimeIfItsBucketHadNotLeft` fails without it. The seed passes, with the same schedule up to that moment.

**Cost.** An old half-open socket can hold a drain up until 10 s after its bucket has left, as a new one could.

## W31d: and a cookie from before a pause

**How it showed.** Seed 222411584, on earlier code too. A draining agent was paused for 14 s. Its first news was a cookie for a tuple that had had an unfinished one before, and it gave that up at once.

**Cause.** A cut starts a handshake's 10 s afresh, but a new cookie was taken for a repeat before that rule was reached.

**Fix.** While the bucket's owner has not been heard, a cookie starts them afresh. `TestACookieThatFollowsACutInADrainHasItsTime` fails without that, and the seed passes.

**Cost.** Repeated SYNs keep such a tuple until 10 s after the owner is heard again, as they would a request socket.

## Review

Each of the three tests fails with its fix undone. `TestNoRunOfUnfinishedHandshakesHoldsADrainForLong` tries 1,000 runs of cookies and request sockets on one tuple. While the owner is heard, none is waited for
over 10 s, or 20 s after a restart. In a lab, a client that resets and reopens its handshake did not hold a drain up, nor did two floods.

## W31f: and so does one that its client gave up

**How it showed.** Deserted drain 2305843009436897604, on earlier code too. A client had a cookie from a draining gateway, and gave up. The port's next client had its own 9 s later, and the drain gave that up after one second.

**Cause.** In a drain a tuple's unfinished handshakes share one allowance, or anybody could hold the drain for ever. Only a handshake that finishes earns the next its own 10 s.

**Fix.** A drain that waits no more than 10 s cannot give a later handshake 10 s. So it answers none. While a straggler's handshake is unfinished, its route is sealed to others:
the gate takes only a SYN with the number that it last answered, so that a lost cookie is still sent again. The next client's SYN is dropped, and a later try reaches the bucket's owner.
The seal is the write that pins the straggler, and lasts 16 s, so a flood's routes are not written twice. It is renewed while the owner is heard, and lifted when the handshake finishes.

**Options that lost.** Giving the second handshake its whole time lets any flood hold a drain for 20 s, which P97 and two tests forbid.
A plain seal needs no change to the gate, but every client whose cookie was lost would wait 10 s.

**Tests.** `TestAClientThatFollowsAnAbandonedHandshakeHasItsTimeInADrain` used to deliver the second SYN-ACK whatever the route. No fix could pass both that and `TestNoRunOfUnfinishedHandshakesHoldsADrainForLong`.
Now it asks the route first, and tries every second. It fails without the fix. `TestATupleThatIsSealedToOthersTakesOnlyARepeatOfItsLastSYN` runs the real gate.
The seed passes. With the new writes drawing no dice it has the same schedule up to that SYN, and the client is served by the owner.

**The judge is stricter.** In a drain it had counted a client's 10 s from its *tuple's* first SYN-ACK, which excused most of this bug. Now it counts from the client's own.
Under that judge 15,000 deserted drains were run with 60% of packets lost, 80% cookies and impatient clients. Twenty reset a client without the fix, and none with it.

**Cost.** Such a client connects up to 10 s later, and then at its next try, where it used to be served at once unless it was slow. So does one whose cookie was lost just as its bucket left, if a flood has overwritten the note of its SYN.
A straggler whose handshake finishes costs one more write. A flow's Local route may now have the quiet bit. An earlier gate takes that for a plain seal, which lapses.

**Review.** The fix stands. Each part of it was undone in turn. One, the seal on a handshake that a new agent sees, failed no test of the core's, and now has one.
The rewritten test had stopped checking that the *first* client gets its 10 s, and does so again. The simulation's judge excuses less than it did, and the survey sees what it saw before.
These ran in a lab, with two clients of each family:

| case | request sockets | SYN cookies |
|---|---|---|
| its SYN-ACK is lost, with or without a restart of the agent | connects within 1 s | within 1 s |
| it follows an abandoned handshake | 1.6 s | 11.4 s |
| and the drain is cancelled | 1.4 s | 11.2 s |
| and the agent is killed | 18.9 s | 19.4 s |

None was reset. A drain in a flood took 10.2 and 10.3 s. The gate of the build before was run with the new route, and took it for a plain seal.
Only read: the other users of the quiet bit, which all look at a bucket's route or at a real holder; a verdict's seal, which this one never replaces; and an earlier agent's recovery.
The threat model now says that a forged SYN can cause that wait.

## W31h: a follow-up that aborts lets a SYN in

**How it showed.** Seed 4611686019157398728. A drain had given up a tuple's handshake. The follow-up that was to say so held a new client's SYN, and aborted. The SYN was answered, and its socket was destroyed 50 ms later.

**Cause.** An abort delivers what was held before any seal is back. The tuple still counted as unfinished, so the new handshake got only what was left of the old one's time, which was nothing.

**Fix.** A handshake that has been given up no longer counts against the next. `TestASYNThatAnAbortedFollowUpLetsInGetsItsTime` and the seed failed before.

**Cost.** After such an abort, a SYN for that same tuple may hold the drain up for 10 s more, and again after each further abort. Without an abort, the tuple is forwarded and nothing changes.

**Review.** The test fails without the fix. After an abort the tuple is no longer sealed, so any SYN gets those 10 s, not only one that was held. By reading, a flood has no way to abort a follow-up but to make an agent late, and one that commits ends it.
But while they all abort, each handshake that is given up counts as progress, so the drain may go on until its deadline instead of failing. It could not have succeeded. That is now part of S16b (`TestAbortedFollowUpsBuyAForgedSYNNoMoreTime`).
