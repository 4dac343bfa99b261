# The third repeat of the promise check

Someone who wrote none of Relay held the later fixes to [the list of promises](../../docs/reference/promise-list.md), with the same two programs as [before](promise-check-2.md).
Fixes were still landing, so the runs are of five commits. Every run is here, no round ran twice on one commit, and no judge was changed.
Each had five labs at once. The seeds were drawn at random, but the first repeat of `proxy-*` kept the audit's. They overlapped one another and other work: from the second on, the load average was 62 to 245 on 32 cores, and about 140 at the median.

| program | commit | seed | rounds that held | connections | changes of sender | what broke |
|---|---|---|---:|---:|---:|---|
| the list's checker | c02188e | 2105130593 | 24 of 31 | 64,785 | 16,584 | P9 in six, P20 |
| the audit | 69c213b | 1414195867 | 80 of 88 | 372,972 | 425,814 | the order of messages in seven, the 200 ms in one |
| the list's checker | ca7fa40 | 824506395 | 29 of 31 | 68,249 | 15,419 | P20, P39 |
| the list's checker | 3dc138b | 1238073807 | 29 of 31 | 67,599 | 15,646 | P9, P20 |
| the audit's `proxy-*` | 3dc138b | 1414195867 | 9 of 9 | 11,808 | 90,633 | |
| the same | 3bac16a | 1319908699 | 9 of 9 | 11,766 | 107,369 | |

No run saw a wrong or lost byte, a reset that no death explains, a second sender, or a wrong "can be powered off".
Only the proxy's rounds ran on the changes for L6b and W23b that followed 3dc138b, and nothing ran on those after 3bac16a (H29, T2). The audit's other 79 rounds last ran at 69c213b.

## Each break

| round | promise | what happened | cause |
|---|---|---|---|
| `target-dies`, in all three runs | P20 | 6, 1 and 6 clients waited about 7 s. One of them waited 13 s, which fits one more doubling of its timeout | [H2](../bugs/H2-a-target-that-dies.md), open |
| `paced`, `one-way`, `unheard-drain`, `wiped-store`, `half-open` and `random`, at c02188e | P9 | 43 timestamps seemed to fall. In all 14 whose segments were kept, the fall was from zero, which is how the judge reads a segment with no timestamp | The gate's own segments, from the fixes of [S12](../bugs/S12-a-strangers-acks.md) and [K18](../bugs/K18-window-probes-with-no-lease.md). Fixed in ca7fa40, and not seen since |
| seven of the nine `proxy-*`, at 69c213b | P89 (the audit's T3) | 177 messages came after later ones | By all signs the first fix of [L6b](../bugs/L6-places-in-the-log.md), whose review found the same and repaired it before ca7fa40. All nine passed on two later commits |
| `full-link`, at 3dc138b | P9 | A moved TIME_WAIT acknowledged a repeated FIN with a window of 0, where there had been 70,656 bytes. The client had nothing left to send | [K21b](../bugs/K21-a-reset-after-both-fins.md#k21b-that-acknowledgement-has-no-window), new, and since fixed |
| `fleet-roll` | P4 (the audit's P5) | p99 was 363 ms for the moved and 184 for the rest, against a control of 8 | X16. **Probably the host; not proved.** The load average rose from about 115 to 195 in that minute, and the audit's own timer was 94 ms late |
| `deaf`, at ca7fa40 | P39 | Two connections went from one successor to the other. Neither lost a byte | **Probably the judge:** [a silent hop](promise-check-1.md#a-silent-hop) |

In `deaf`, a gateway returned and was drained 1.6 s later. Both connections had been dialled in between, on its successors, and their handshakes would have made them stragglers.
So their buckets could go back and then on, while they went straight to the last owner. Each step was asked for, but the judge wants one cause for each change of sender. Agents do not log each handoff, so this is inferred.

At ca7fa40, `target-dies` also met H2b: a drain took 67 s, and exited 0. That round does not judge the 35 s.

Apart from `fleet-roll`, the worst p99 was 142 ms in the audit, 82 ms in the checker at ca7fa40, and 148 ms at 3dc138b.
