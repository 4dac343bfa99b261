# F3r: the resets of a very large gateway

**The problem.** A successor's table of waiters now holds 2^20, but the queue of resets holds 65,536. The agent deleted each waiter and pushed its reset, and a push into a full queue displaced the oldest, with no error. That client then waited for its own next try.
This was found by reading, and shown by a unit test. A lab with 154,000 waiters on one successor lost no reset without the fix, since the gate kept up.

**The rule.** The agent waits for room. If none comes in 2 s, it logs an error, and the rest stay waiters for its next look.

| option | verdict |
|---|---|
| A queue of 2^20 | A queue takes all of its 80 MB at once, on every gateway, and a pinned map cannot grow. |
| Send 65,536 at each look | Each look reads the whole table again. |
| Push first, and then delete | While resets are paced, the gate would fence one that left before the delete. |

**What is open.** Each look reads every waiter before it resets any. With 130,000 in the table that took 0.53 s of CPU: 0.20 for the trie, where the hash of 0.2.0 took 0.06, and the rest for each waiter's routes.
So a million need 4 s for each look, by extrapolation, and a verdict may come just after one has begun. The whole lab ran on three cores of a busy host, once for each row:

| waiters on the one successor | first reset after the verdict | last |
|---|---|---|
| 154,000, before the fix | under 2 s | under 4 s |
| 154,000, after it | under 2 s | under 3 s |
| 350,000, before it | 10 s | not within the 12 s that were watched |
| 350,000, after it | 8 s | not within 12 s |

The cores were saturated in the last two rows, so those do not say what a real host would do. A remedy would be to skip the walk until a holder is dead, and then to reset each batch as it is read.

**Test.** `TestNoResetDisplacesAnother`. The open part has none.
