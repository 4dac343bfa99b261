# T21: six fleet tests failed in a starved run of CI

**Found by:** a whole run of CI before [T20's changes](T20-ci-names-what-failed.md), beside other work on the same cores, at a load of 200 to 480. Every other stage passed.

The tests' clients shared one scheduling group with all that work, while each daemon had its own. The library's tests on the oldest Go, in that same group, took 638 s.

| test | what it said | cause |
|---|---|---|
| `TestASuccessorLosesTheStoreDuringTheGracePeriod` | new clients waited 17 s | The test's. The successors' logs show that they had the buckets 1.5 s after the gateway was missed |
| `TestALatecomerHasOneGatewayThoughBothSendCookies` | "this machine took" 14 and 19 s of 10 | The test's own steps were that slow |
| `TestAHandshakeThatAFloodPushedOutFinishesAfterItsBucketHasLeft` | the ledger was never full | By reading, the same: it sends the same flood, and a cookie's note lasts 10 s |
| `TestIncompatibleCallersAndWorkersAreRefused` | a TLS handshake took over 3 s | The test is that handshake's client. Which side was slow is not shown |
| `TestDaemonsThatRestartOnARenamedHostKeepTheirNames` | the drain had nowhere to go | **A bug, H67** |
| `TestTheEdgeKeepsItsPairsThroughAReloadAnUpgradeAndDrains` | one pair never moved | **A bug, X40.** The edge is the test's child, so it was starved too, and 134 handoffs aborted |

## H67: a drain gave up at once on a target whose lease had lapsed

An idle gateway's lease lapses if the only front's daemon is away for 2 s. A drain that began just as that daemon returned found no target, and failed with no second look.
It now waits 6 s for such a target, as it does for one that is down. `TestADrainGivesItsOnlyTargetAMomentToRenewItsLease` fails without that. The cost is that such a drain fails 6 s later, if it must.

## X40: a dial that waits 10 s for its client's move pins that client

A client whose bucket has left may not dial here, since it is about to follow. If its turn does not come in 10 s, `Dial` goes from the host's own address, and the pair can then never move. The drain fails, and names it.

It has [since been fixed](X40-a-dial-that-waits-for-a-move.md).
