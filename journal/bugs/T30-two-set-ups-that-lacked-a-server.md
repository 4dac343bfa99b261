# T30: two tests' set-ups lacked a server that a drain now needs

A drain now gives buckets only to a target that can serve each of the source's ports. Two tests had a target that could not, and each failed with the message that says so. The product was right both times.

| test | what its target lacked | change |
|---|---|---|
| `TestADrainWaitsForAnOpenPortsCookieOrCountsIt` | A server on the open port. The test and the rule were written at the same time, and each passed alone. | It listens on both gateways, as the tests beside it do. |
| `TestPairsMoveToAndFromTheOldestKernel` | A backend for port 7020. The lab's edge sends that port to the backbone's 7020, where nothing listened, while the guest's edge sends all three ports to 7001. | It starts a backend there too. |

No limit, load or assertion changed. The second showed only in a whole run of CI, since nobody had run the guests' tests after the rule landed.

**A wrong guess.** In that run the kernels' suites seemed to hang, at 27 minutes against a recorded 630 s. The guests were at their 258th test of 271. The record was from an old run, and it sets the test's timeout, so it is corrected.
