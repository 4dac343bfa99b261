# The tenth check of the promises

Three [testers](testers.md) who wrote none of Relay made these runs, each once and on a fresh seed. Other work shared the 32 cores, so the load is given.
No run showed a wrong, lost or repeated byte, a second sender, or a wrong "can be powered off".

| code | run | seed | load | result |
|---|---|---|---|---|
| 87f34c3, before the testers' finds | the check | 967413414 | 10 to 106 | 31 of 31 rounds held |
| | the audit | 318636732 | 45 to 207 | 105 of 105; the worst p99 was 120 ms |
| | checkers of the tester's own: 3,479 clients, 185 faults | | 25 to 121 | held |
| 4fa64de, after nearly all the fixes | the check | 838094260 | 20 to 47 | 31 of 31 |
| | the audit | 438481539 | 47 to 237 | 85 of 105 ran in the time: 83 held, **one failed**, one was not timed |
| | chaos, 100 faults each | 429792747, 2774997, 519719747 | 20 to 237 | the first passed, and **two failed** |
| 420bccc, which lacks only a refill's wait | the check | 282269814 | 103 to 237 | 31 of 31; two were not timed |

The audit's 20 rounds that did not run are mostly those of floods, forgeries and hostile users.

## Known issues that were seen

Each of K19, X15, X4, K20, W18b and K19c, which has since been fixed, was shown twice on a lab, beside a control. Floods made drains take 13 to 21 s (S16b), which the audit lets pass. L8d, X13 and S6 showed in our own tests.

## Misses

Their causes were read from logs and code. None was reproduced, and none has a test.

| where | what | likely cause |
|---|---|---|
| chaos 2774997, `prompt-recovery` | 11 clients of dead hosts were reset only at their next try, 53 s later | The judge. Their buckets were waiting for a faulty gateway, which is excused, but it looks for that only at the last gateway that a copy reaches |
| chaos 519719747, `fail-static` | A gateway was declared dead after 16 s of a 20 s grace. It lost no client | Its drain was probably stored just as the store was killed and wiped, and a drained gateway that is missing gets no grace. A front forgets an earlier drain as soon as it hears of the undrain. But if no front had heard, this may have been [W9b or W9c](../bugs/W9-stale-memory-of-a-drain.md#w9b-an-agent-that-was-killed-forgot-an-undrain), which were found by asking that |
| the same, `prompt-recovery` | Four clients stalled for about 6.8 s | Their front was cut off, and the lab's balancer failed to route round it at its first try |
| audit `slow-handshakes` | p99 of 223 ms, and 210 for the unmoved | The host, at a load of 220 |
| audit `proxy-patching` | not timed, since its control's p99 was 2.7 s | Not found |
