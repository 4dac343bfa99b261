# S16c: in a flood, a drain's last clients wait three times in a row (open)

**Found by:** the simulation, in 2 of 250,000 fresh schedules of `TestFloods`: seeds 810082764 and 810183788. It costs time only, and has not been shown on a real fleet.

**How it showed.** A drain was still running after 27 s, where the judge allows 18 s beside an unheard gateway. One or two of its clients could not follow their bucket.

**Cause.** The bucket's new owner had died, so its successor knew nothing of those clients, and had to take the drained gateway's list. Then came three waits of 10 s, each of which began when the last had ended:

1. The holder waited for latecomers to cookies that it had forgotten, before it listed anything.
2. The successor's gate had missed notes, so any tuple might have had a cookie from there. Each miss began that wait again, so it has no bound while a flood overflows the gate's ring.
3. A forged SYN on the client's tuple had meanwhile been answered, and got its own time.

**A wrong guess.** We thought that the tuple had been contested too late, because a miss does not count toward `contest`. Changing that changed nothing.

**The attempt** is [a patch](../patches/one-wait-for-a-contested-tuple.patch). It reserves the tuple as soon as the second wait begins, so that the second and third share 10 s and have a bound. Both seeds then pass.
It was not kept. A reserved tuple takes only repeats of its last SYN, and in a flood not even those, so a real client on that tuple would be locked out. `TestAFloodPushesOutNoHandshakeOnAListedTuple` failed for that reason, and connections come before time.

**Test.** `TestAHoldersListIsTakenThoughTheOwnersGateGoesOnMissingNotes` is expected to fail.
