# The seventh repeat of the promise check

Someone who wrote none of Relay held it to [the list of promises](../../docs/reference/promise-list.md). Each run was made once, on a seed drawn at random.
CI shared the 32 cores. The audit had nine rounds under load at once, and the old reproductions ran beside the list's checker.

| program | commit | seed | load average | held | connections | changes of sender |
|---|---|---|---|---|---:|---:|
| the audit | 9cb76a1 | 761351908 | 31 to 179 | 102 of 105 | 432,076 | 404,030 |
| the list's checker | dbf7e4a | 5304563 | 47 to 95 | 31 of 31 | 66,786 | 14,676 |
| the checker's `freeze`, `half-open`, `one-way`, `port-reuse`, `death` and `patching` | 4e726c6 | 9790387 | 87 to 226 | 6 of 6, one of them not timed | 19,470 | 3,993 |

The first two commits differ only in tests and documents. The third adds a fix to the core, for H12e.
At dbf7e4a, 126 of the 130 reproductions of the first 83 bugs held, and so did the 11 older ones. The other four, one each for W6, H1, H8 and H17, **did not run**: they were still waiting for a fleet's slot.

No run saw a wrong or lost byte, a second sender, a connection that broke with no death, or a wrong "can be powered off".
All three misses were of the 200 ms. In the audit's other 11 rounds that timed the moved against a control, their p99 was 32 to 156 ms. In the checker's whole run it was 29 to 87.
At 4e726c6, `patching` had 45 to 121 ms. `port-reuse` had 230 and 334 in two drains, which it declined to judge: its own timer was 190 and 61 ms late, and in the second those that did not move had 370.

## Relay's faults

**New, H2f: a stopped target can be taken for a slow link** (P4, P20). In `target-dies-in-handoff` the target's agent was stopped before its vote, and then its link was cut.
The source should give up after 130 ms. Its log says `frozen=1.212s`, and the moved had a p99 of 1,174 ms, beside a control of 7. Nothing was lost, and the drain ended in 2.4 s.

A source waits a second more each time that `linkIsSlow` sees bytes acknowledged while others are unsent. A stopped target's kernel does that once, as its buffer fills.
On a plain socket whose peer read nothing, that happened after 40 to 60 ms in 15 tries of 15 with 150 KiB or more to send, and in none of 10 with 100 KiB or less.
That this round met it is inferred: nothing else lengthens a first attempt's deadline so, but the snapshots' size was not logged. The code is older than the list. It has [since been fixed](../decisions/slow-links.md#a-stopped-target-h2f).

**S16b** (P97). The drain in `flood-holds-back` took 18.6 s. The round allows 30, so it counts as held above, but the promise is broken.

## Probably the host's faults

| round | p99 of the moved, the rest and the control | why it was not a handoff |
|---|---|---|
| `proxy-patching` | 251, 270 and 179 ms | Every late delivery was due in one of two bursts, while no command ran |
| `fleet-roll` | 532, 213 and 20 ms | 640 of 768 late deliveries were due in one burst, at a load of 167. The last drain had ended 26 s before, and no node logged anything |

In `fleet-roll`, a drained front had then been off for 3 s or more. The other two fronts were each off during a burst too, and nobody was late.
The other 128 were due in bursts too, nearly all during two drains that aborted nothing. The record cannot say whether a handoff added to those. Both rounds stand as failed (X16).

W18b did not show, and is still open. The checker allows P20 2 s, so its pass says nothing of H2. The [last check's](promise-check-6-review.md) untraced misses in `poor-successors`, `rack3-dies` and `proxy-log-crashes` did not recur.
