# The twelfth check of the promises

A model that wrote none of Relay made these runs on b5d2961e, after the causes of lost data and wrong answers had been removed. Other work shared the 32 cores, at loads of 50 to 365.
**Four of the check's 31 rounds broke: one by a fault of Relay's, and three by the load.** No run showed a wrong, lost or repeated byte, or a second sender. These runs do not aim at the known issues.

| run | seed | result |
|---|---|---|
| the check | 559183 | 27 of 31 rounds held. **`wiped-store`, `patching`, `commands` and `roll` broke** |
| the last three again, one at a time | 559183 | 3 of 3 held |
| `wiped-store` on 63ae1b46 | 559183 | held |
| `port-reuse`, `half-open` and `one-way` on 92c30484 | 730916 | 3 of 3 held |
| the scripts for 63ae1b46's lost data and wrong answers (N1 to N16) | | 16 of 16 |
| the scripts for bugs that were fixed before | | 69 of 69, and the 11 older reproductions |

## Relay's fault: no drain after a wipe

`wiped-store` broke P38. One gateway was drained and off, and the store was wiped in another's drain. That drain and two more failed, over 112 s, with 60 buckets left: "their turn has not come". No client was harmed.
On 63ae1b46 the same drain took 13 s, so the fault is new.

The cause was traced by reading the code beside the logs. The gateway that is off now counts as missing for the whole grace period. A gateway that returns to a wiped store raises its claims, which leaves its buckets quiet until it knows their holders.
No census names holders while a gateway is missing, so those buckets cannot move. Our first guess, a handoff that had never ended, was wrong.
Nor did we see that the wait was two grace periods long; [the entry on deaths](../bugs/cause-8-death-by-timer.md) is the place for that, and for the fix.
On a build with that fix the round held twice (seeds 559183 and 264871). The drain then took 72 s.

An earlier run (2cfb5397, seed 810427) broke the same promise in the same round at a later step: the gateway was empty, but "the fleet is still restoring".

## The load: three rounds

| round | broke | what was seen | the control's p99 |
|---|---|---|---|
| `patching` | P35, 282 times | long waits | 6.3 s |
| `commands` | P4, 89 times | long waits | 6.7 s |
| `roll` | P55, 242 times; P4, twice | long waits, and two TLS handshakes that the server closed | |

They ran at the same time, on six cores that also had four other labs of ours and the end of another check. That was our mistake. The checker's own timer was up to 1.8 s late, and waits began before any command had been given.
We read the segments at the end of six waits: the gateway was answering within 4 ms, but for two answers that took 0.1 to 0.2 s. In the closed handshake that we read through, the client sent its last message 18 s after the server's, which is past the server's timeout.
So the checker was starved. We did not read every break, and the second run does not replace the first.

## The 200 ms

The host was too busy for this to be settled. In `patching`, `commands` and `port-reuse` the checker declined to judge some p99s; `port-reuse`'s were 298 and 269 ms.
The earlier run broke P4 in `port-reuse` with a p99 of 258 ms, while its timer was 44 ms late. So that round was run three times on each build, by turns, on three shared cores (seeds 810421 to 810423). All six held.

| | p99 of the moved, in 12 drains | not judged |
|---|---|---|
| 63ae1b46 | 89 to 206 ms, median 124 | 206 ms (timer 22 ms late) |
| b5d2961e | 88 to 917 ms, median 159 | 242 and 917 ms (timer 93 and 204 ms late) |

That neither shows nor rules out a longer stall. Later, at a load of about 24, the round's four p99s on 92c30484 were 33 to 73 ms.

## Not run

The audit, chaos, other kernels, a fleet of mixed builds, the scripts for faults that only cost time and for rough edges, and the measure of a delivery's least cost. Later commits had only the rounds that the table names.
