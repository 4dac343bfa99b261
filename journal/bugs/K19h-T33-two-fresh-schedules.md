# K19h and T33: two fresh schedules

**Found by:** the simulation, from the first seed 770000001. CI's seeds meet neither.

## K19h: a drain ended a handshake that its client had answered

**How it showed.** In a flood, seed 770206292 reset a client that had connected 23 s before. Nothing of its had been acknowledged.

**Cause.** Its handshake had moved to a second gateway, and its bucket moved on before the client's answer came. Only a bucket's owner can finish a handshake that has moved, so it had to follow.
But after a flood, nothing follows a bucket until the wait for latecomers is over, which takes 10 to 13 s. A drain with a limit gives a handshake 10 s. So it ended one that only Relay had been holding up.

**Fix.** An answered handshake is not overdue while its bucket waits for latecomers. The drain is waiting for those anyway. A forged SYN has no answer, so a flood's own are ended as before.
Its client still waits for as long as the flood's wait lasts. Letting a holder finish it would end that, and is a change of protocol that we did not begin so near a release.
`TestADrainSparesAnAnsweredHandshakeThatAFloodKeepsFromItsOwner` fails without the fix. It has not been shown on a real fleet.

## T33: the judge lost track of a client that had ended

**How it showed.** Seed 576460753073491573 said that an acknowledged byte was never consumed, which would be a loss.

**Cause.** The client had ended with one byte unread, and its socket moved with its leg. The target's worker then crashed before it read that byte, which loses it on any server.
The judge moves a connection's home when its route follows a commit, and this one no longer had a route at the source. So it still blamed the source's worker, which was alive.

**Fix.** An ended client's home moves with its legs. The source's death no longer excuses its loss, and a drain of the target must now wait for its last bytes.
The first fix took any ended socket that the target had restored, and so followed [groups that the target then refused](../reviews/changed-tests-of-the-last-fixes.md). A member of the group must now follow the commit.
