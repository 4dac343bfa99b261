# T34: set-ups that went on before a fact was true

**Found by:** CI, and a model that looped the tests afterwards. The faults were the tests' own, and no assertion changed.

| test | what it said | cause | failures before | after |
|---|---|---|---|---|
| `TestAMemberOnNoKnownHost…` | "incompatible with current running cluster" | etcd is ready before it has settled its cluster's version, and a newcomer refuses a cluster that has none | 13 of 400 | 0 of 400 |
| the same | "member count is unequal" | A newcomer compares its list with that of a member which may be behind | 2 of 400 | 0 of 400 |
| `TestABusyRouterSpeaksToAHubThatItHasNothingFor` | "no responders available" | It asked once, just before the router had subscribed. A hub asks again | 10 of 10, with a sleep of 20 ms | 0 of 10 |

**Fix.** Each set-up returns only once the fact that its caller needs is true.
