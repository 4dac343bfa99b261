# The fifth repeat of the promise check

Someone who wrote none of Relay held it to [the list of promises](../../docs/reference/promise-list.md), 96 commits after [the last time](promise-check-4.md).
The seeds were drawn at random, no judge was changed, and nothing was run again to get a pass. Other work shared the 32 cores, at a load average of 26 to 315.

| program | commit | seed | held | connections | changes of sender |
|---|---|---|---:|---:|---:|
| the list's checker | 5c48fdc | 5432670 | 31 of 31 | 67,515 | 14,706 |
| the cases that first showed [the 83 bugs](../bugs/README.md) | 5c48fdc | | 130 of 130 | | |
| four of the audit's rounds, which broke last time | 5c48fdc | 5432670 | 4 of 4 | 9,245 | 11,575 |
| twelve of the checker's, 16 commits later | 8df3752 | 9157890 | 12 of 12 | 28,486 | 6,797 |

No run saw a wrong or lost byte, a reset that no death explains, a second sender, or a wrong "can be powered off". Where the checker timed a stall, p99 for moved connections was 27 to 92 ms.
The audit's four were `roll-death`, `proxy-outages`, `library-rejected` and `flood-holds-back`. The twelve were chosen for what those commits touched: workers, deaths, handshakes and reused ports.

## What that does not show

- **P97 is still broken.** The drain in `flood-holds-back` took 17.5 s. The round allows 30, and the promise is 10 ([S16b](../bugs/S16-counting-a-flood.md)).
- **P20 promises 200 ms, and `target-dies` counts a wait only from 2 s.** The waits of 7 s did not come again, in two runs. [H2](../bugs/H2-a-target-that-dies.md) is open.
- P15 and P89 each broke once before, for a few clients in thousands. One pass says little about them. Their fixes have tests of their own.
- **The audit's other 101 rounds were not run.** Among them are the six that missed the 200 ms on an overloaded host, and the attacks.
- In `one-way` and `half-open`, 20 to 115 SYNs were answered by two sockets. The checker counts those, and does not take them for a second sender.

## A second reading of changed tests

318d500 and ef5dc0f are approved: each test is as strict as before, or stricter. We also looked for false alarms.

| test | what was run | could it fail for nothing? |
|---|---|---|
| `TestTenThousandMoves` | Six times at a load of 200 to 300, three of them with `-race`. Then its tightest case three times at once, on one core | Unlikely. The gain was at most 1.80 ms with nothing taken off, nearly all of it rounding. Preemption was at most 0.36 ms, so the cap was never reached |
| `slow-no-fence` | Eight times | Unlikely. It was caught each time, on 15 to 51 connections, and one is enough |
| chaos's `aFrontWasBack` | The suite's run with routers, eight times. All passed, and no dial needed the excuse | Unlikely. That test already fails if any dial is lost, excused or not. So only a stall can be new, and only if a front steers again and then all fall silent with no router's fault |
| `TestOnlyAnUpgradeLetsProxiesUseAnOpenLog` | Once | No. Only a helper was taken out of it |

We read 9d4f49d and 3274ac7, ran their tests, and found no fault.
23649df has a small one. `HeadAt` looks at its context only between searches, and a search may now last 2 s for each question. With answers delayed by 1 s, it returned after 4 s, though its deadline was 2 s.
So over a very slow link the proxy gives up later than `--backend-timeout`. The answer is not wrong. It has since been fixed.

## On the last product code

At 5b902e0, with seed 2278913, all 31 rounds held in one run. Whoever merged the fixes started it, while the tests ran beside it.
