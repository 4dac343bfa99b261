# T36: a floor of the simulation lay at its usual count

**Found by:** runs on fresh seeds, of which 4 in 11 failed with "only … sockets reported as suspended".

**Cause.** A worker reports a suspended socket only if it loses its link while it waits for a verdict. Faults at random times did that about 100 times in 1,000 schedules, and the floor was 100.
A first answer added schedules with brittle links, and asked only 70 of the usual ones. That was a weaker check.

**Fix.** One short schedule in eight cuts a worker's link soon after it has lent or adopted a socket. The floor is 100 again, for the usual schedules alone, and the added ones are gone from this test.
The seed's remainder chooses those schedules and no dice are drawn for it, so every other seed plays as before. That includes all in `TestSeedsThatHaveFailed`.

| tried, on the first 5,000 seeds | in 1,000 schedules |
|---|---|
| Before | about 100 |
| One in 16, cut after the request, and the worker stays away for a while | 132 |
| One in 16, cut after the answer, and it returns at once | 145 |
| One in 8, likewise, and more often | 274 |

The first 50,000 seeds gave 297, and broke no promise.

**Two more floors** were met the same day. Trials of a target move fewer connections early on, so CI counted 9 that moved after their end in 1,000 schedules, where it had been 21 and the floor is 10.
Held packets fell from 5,550 to 5,170, against a floor of 5,000. Another seed in eight now has applications that outlast their connections, and the clients of those with cut links send every 3 ms.
That gives 20 and 7,400, and no floor was lowered.
