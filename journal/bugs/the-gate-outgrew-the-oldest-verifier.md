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

**What is left.** The count depends on the settings, and not always upwards with more of them. The probe now has egress addresses of both families, but we did not see it fail on the broken gate.
A test that holds the count on 6.1 under a budget would warn sooner. A quarter of the limit is free.

**The same run** found a mutation that the simulation no longer catches since one planner deals: a second mark taken for the first. `TestASecondMarkIsWaitedOutAfresh` now catches it.
