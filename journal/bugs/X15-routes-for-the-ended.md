# X15: a full target forgets connections that have just ended (open)

**Found by:** X15: not recorded; the documents already admitted it. X16b: a reviewer of the attempt at X15.

**How it showed.** A target that had 200,000 routes for single flows took a bucket without those of its connections in TIME_WAIT. A repeated FIN then drew a reset.

**Cause.** It keeps the other half of its 400,000 routes for stragglers.

**Tried, and undone.** We counted those routes like any other, so that a target without room for them all refused the handoff. Its test passed.

**Review.** That let any client fail a drain. One with no login had three gateways close 670,000 connections in 50 s, by sending five bytes to the TLS port. The first drain passed.
The second moved nothing, and failed after 46 s and 144 aborts, the last of which had frozen their buckets for over 200 ms. The routes do not expire by degrees: each lasts a minute from when its source first saw the TIME_WAIT, which is in the drain.
That is worse than a reset for a client that has every byte and has closed, so the refusal is gone (`TestConnectionsThatHaveEndedKeepNoBucketFromMoving`).
Without it, a drain of 410,000 into one target passed in 12 s. That too had 95 aborts, on a busy host, since a target's time to vote takes no account of them.

`TestAnEndedConnectionDrawsNoResetFromATargetWithManyRoutes` is expected to fail. What is left to try is a whole bucket that sends no reset for a minute, which would also put off those that a dead gateway's clients are owed.

**Also open.** A drain ends a socket that has no descriptor 10 s after its client has acknowledged the FIN (`TestADrainSparesAClosedSocketWhoseClientIsSlowToClose`). A later FIN from that client draws a reset.
We tried waiting the kernel's minute. Nine clients of a crashed worker, which did not close, then failed a drain after 35 s that otherwise takes 9 s. By reading, a quiet route would only put the reset off, since nobody would acknowledge the FIN,
and would also keep it from a client that sends data and is owed one. What is left is to pass on the number that the socket expects next, so that the new owner's gate can acknowledge that FIN.

**X16b, also open.** Those aborts break the promise of a short stall. With 150,000 TIME_WAITs or more, drains on a busy host had 30 to 95, and froze clients for up to 400 ms.
By reading, the target writes a route for each ended connection while the live ones are frozen, and neither side's deadline counts them. A longer deadline would end the aborts, but not the freeze:
for that the routes must be written before it or after. `TestConnectionsThatHaveEndedDoNotLengthenAFreeze` is expected to fail. It counts those writes, and does not time them.

**Tried, and not enough.** On a busy host, 150,000 routes took 690 and 930 ms one by one, and 260 and 340 ms in one batch. So a batch would shorten the freeze, but it would still grow with their number.
There is a second cause. The target looks for each ended connection in its bucket's list, from the start: one step took 4 ms with 1,000 in a bucket, and 225 ms with 10,000.
The routes cannot simply wait until after the freeze, since a held FIN would be replayed to no socket, and draw a reset. Before it, they would need a new message. Neither was built.
