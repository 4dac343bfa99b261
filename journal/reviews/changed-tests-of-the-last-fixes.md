# Tests that changed with a front's neighbours and with T33

Each verdict is by a model that did not make that change.

## `TestALeavingFrontStaysForANeighbourWithAStaticRoute` (bc41bd56)

**Stricter.** It was an expected failure, for IPv4 alone, and its neighbour's connection had closed before the drain. It now holds one open in each family, demands exit 1, then a clean drain without the route, and echoes after the power-off.
Its `--within` fell from 15 s to 5 s. That is still over three times what a sound drain takes, and the old limit lives on in `TestALeavingFrontStaysForANeighbourThatAnswersNoPing`.
The phrase that it demands is in the message of every drain whose packets still arrive. It is the clean drain afterwards which shows that the route was the cause.

That commit was [then reverted](../bugs/V32c-a-host-on-the-link-is-asked.md#why-it-was-taken-out), for a fault of the product. So this test is again the expected failure that it was, word for word, and the second is gone.

## The simulation's judge of an ended client (a905a8df)

**It was looser, and has been narrowed.** It moved a connection's home to any ended socket that the target had restored. But a target may restore a group and then refuse it, and the rest of the handoff is still committed.
That group stays at the source, while its home became the discarded copy. So no drain of the source had to wait for its last bytes, and the target's death excused their loss.

A counter in `TestGroups` and `TestEndedConnectionsMove`, at `-schedules 6000`, saw the new rule apply 17 times. In 14 the copy had been discarded, and in 10 of those a byte was unread.
In the other three, and in T33's seed, a member of the group followed the commit. The judge now demands that. `TestTheJudgeFollowsAnEndedClientOnlyIfItsGroupLeaves` fails with the first rule.
This narrowing was made by the reader, and T33's seed still passes. A third model read it and found it sound: it adds only an ended socket that this handoff restored, and whose group follows the commit.

## The case for an answered handshake in `tendOpenings` (a905a8df)

**No harm was found,** by reading. It spares a handshake even at a drain's limit, but only while its bucket awaits latecomers, which holds the drain up anyway.

| fear | why not |
|---|---|
| A hang | `tendStragglers` ends the wait by itself, at most `ownerSilence` after it is due, whether or not the owner asks. |
| An overrun | At the limit `awaitedUntil` is zero, so the wait ends at the bucket's next turn. The handshake then takes a follow-up, as it already did if the wait ended before a sweep. |
| A spin | It is looked at in each sweep while it is due. Sweeps are at least 10 ms apart, have a ceiling, and take the others first next time. |
