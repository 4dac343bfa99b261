# T34: set-ups that went on before a fact was true

**Found by:** CI, and a model that looped the tests afterwards. The faults were the tests' own, and no assertion changed.

| test | what it said | cause | failures before | after |
|---|---|---|---|---|
| `TestAMemberOnNoKnownHost…` | "incompatible with current running cluster" | etcd is ready before it has settled its cluster's version, and a newcomer refuses a cluster that has none | 13 of 400 | 0 of 400 |
| the same | "member count is unequal" | A newcomer compares its list with that of a member which may be behind | 2 of 400 | 0 of 400 |
| `TestABusyRouterSpeaksToAHubThatItHasNothingFor` | "no responders available" | It asked once, just before the router had subscribed. A hub asks again | 10 of 10, with a sleep of 20 ms | 0 of 10 |
| `TestAnIdleConnectionIsSmallAndHasNoGoroutine`, alone | "1027 bytes each", for a limit of 1,024 | Each thread that the runtime started meanwhile added 5 KB to the heap. The threads now start first | 15 of 40 | 0 of 100 |
| `TestADrainKeepsConnectionsWhoseHandshakesWereForgotten` | It found no stragglers | By reading: it took the zeros of an agent that had not answered for buckets that had left | once, at a load of 96 | not forced |

**Fix.** Each set-up returns only once the fact that its caller needs is true.
