# The gate outgrew the verifier of Linux 6.1

**Found by** the guests' suites. With egress addresses, eight tests could not load `gate_ingress` on 6.1: it passed the limit of 1,000,000 instructions verified. `make check-ebpf` had passed after each change.

**Cause.** Two changes each took a large share of what was left. A new kernel prunes so much more that it shows none of this: it counted 109,000. These are counts on 6.1, with two VIPs and egress addresses of both families.

| gate | instructions verified |
|---|--:|
| before the trie of waiters and the signing keys | 603,000 |
| with them | 943,000, and over the limit with the tests' settings |
| the loop over nonces and keys in a global function, which was our first guess | 940,000 |
| that, and a global `plan_reset`; or a global `has_tag` | 939,000 |
| that, and the old hash map of waiters | 682,000 |
| that first guess, and a global `challenges_of` | 791,000 |
| the same, and the trie's two writers global too: **kept** | 742,000 |

A global `take_reset` was refused by that verifier.

**Why the check missed it.** It loaded only the doctor's settings, whose VIPs and keys are zero, and the count depends on the settings. With four sets, the gate that we took for 742,000 needed from 464,000 to **906,000**.
The check now loads all four, and fails above 300,000.

**The cure.** The paths through `take_arrival` multiplied: each way of screening a packet by each route by each way of delivering it. As three global functions that share a pointer, they add up instead.

| gate_ingress on 6.1 | one VIP | two, and egress | sixteen | the doctor's |
|---|--:|--:|--:|--:|
| before | 464,000 | 906,000 | 697,000 | 758,000 |
| in three steps, with the tunnel's tag as well | 83,000 | 92,000 | 111,000 | 107,000 |

Making only `deliver` global overflowed the stack, at 560 bytes. What 6.1 refuses in such a function is a map's key or value in memory that it was passed, hence `ON_STACK`.
Putting that macro in the helpers that both directions share took `gate_egress` from 88,000 to 367,000, so it is at the callers.

**The same run** found a mutation that the simulation no longer catches since one planner deals: a second mark taken for the first. `TestASecondMarkIsWaitedOutAfresh` now catches it.
