# Tests that changed with wire 5 and the fixes beside it

A model that made none of these changes read the difference of every changed or deleted test from 39950aca to 169d2b15.
Where it doubted one, it broke the product and ran the test. It ran no fleet test and no guest, so those verdicts are by reading.

No change was found to hide a failure. Four had dropped a check that still applies, and three new rules had a gap. Those seven are mended.

## Mended

| test | change | verdict | what was done |
|---|---|---|---|
| `TestAFloodDelaysADrainByTenSecondsAtMost` | S16c's test took its file (f2ce0985), and nothing said so | **Lost.** S16b is open, and it was the only unit test of the ten seconds | It is back, word for word, and still fails as expected: 22,440 handshakes are left |
| `TestTheLastReceiptsDoNotUseUpALimit` | It no longer reads the count of unconfirmed connections | **Weaker.** With that count always zero, the whole package passed. It is the operator's only sign of such connections when a drain exits 0 | `TestAnOperationCountsTheConnectionsThatHaveNoReceipt` fails with that break |
| `TestSnapshotsAndTicketsAreFlatOnlyOnceTheFleetIsRaised` | Deleted with the old transport | **Weaker.** It also opened a running socket's ticket. With that opening as not adopted, the tests of tickets, groups and snapshots passed | The check is in `TestATicketOpensOnlyUnchangedAndForItsOwnSocket`, and fails with that break |
| `TestSchedules` | Its floor of suspended sockets is 100 again, and its schedules with brittle links are gone | **A stricter floor, but fewer faults.** That weather was left only for sockets that move in place | `TestBrittleLinks` runs the same schedules, with no floor. 5,000 passed |
| `TestTinyMaps`, which is new | A run that does not come to rest ended there, as a pass | **Less than it claimed.** 81 of 400 runs ended so, before any client had to finish or have its bytes counted | Such a run now goes on, and each client that is not excused must finish with all its bytes. 10,000 passed |
| The audit's judge of X1 | It allows up to N missing lines where `Grip-In-Doubt: N` was given | **Sound.** Only J2's loss had kept the old rule true. A gap must be declared in its place, and its client must have ended, which P4 and X6 judge | Nothing tested the demand that the client has ended. A case in `TestJudgesBehindTheProxy` fails without it |
| `TestALogThatStaysAwayStopsNoTraffic…` | A subscriber's replies come after the log's outage, not in it | **Weaker about availability, and stricter about order.** The old test demanded J6. The guide states the cost | No test was left of any reply in an outage. `TestAClientWithNoChannelIsAnsweredWhileTheLogIsAway` is one |

The first form of the stricter `TestTinyMaps` had excused clients finish too, and failed on one seed of 10,000: 612489549322391026.
A leg's dial had failed there, and its backend never got a reset, since each was fenced while the fleet did not come to rest. No client was lost, so that is allowed with such maps.

## Weaker, and left so

| test | change | reason |
|---|---|---|
| `TestUpgradingTheKernel`, `TestPairsMoveToAndFromTheOldestKernel`, `TestUpkeepUnderSystemd` | Their guest has one processor, and they hold four cores, not eight | The fault was [QEMU's](../bugs/a-breakpoint-that-was-gone.md). Load, limits and checks are the same. But no guest now serves a fleet's clients on two processors, and no guest's processors run at the same instant. A race that only 6.1 or 6.12 has is less likely to show |
| The simulation's `keepDead` (K64) | It excuses the clients that a gateway took between its rejoining and a front's next reading | It does what the store's `keepDead` does, and only to an incarnation that was already blamed. The model was wrong to leave it out. But a real fleet loses those clients too, and the judge no longer says so |
| `TestAFleetOfTheLastReleaseIsUpgradedUnderLoad` | The last release is 6ddb613d | Every check of roles is in `roles_test.go`, on a smaller fleet. No test moves a connection to or from 4c1246d1, which this build cannot do. The test gains two changes of key |

## As strict, or stricter

| test | change | verdict |
|---|---|---|
| The planted drain that does not wait for its claims | Its fronts say nothing | As strict. It is the old check, with the second defence off, as among fronts of 6ddb613d |
| The chaos run's planted front with no check of epochs | It also denies that it steers to a drained gateway | As strict, for the same reason. The checker must still catch the harm |
| The simulation's weather | One short seed in eight has torn links, and another has connections that have ended | Stricter: no floor fell. No seed in `TestSeedsThatHaveFailed` is of either kind |
| `TestANewLegIsAnsweredBehindAStaleFront` (K65) | It searches 2,000 schedules, where it had one seed | As strict. Any other broken promise still fails it |
| `TestAnIdleConnectionIsSmallAndHasNoGoroutine`, `drainInBackground` | Threads start before the count, and a late agent is not taken for an empty one | As strict. The limits are the same |
| `TestACertificateFromAClockThatIsAheadCanBeRevoked` | It revokes through a member that has not seen the certificate | Stricter |
| A case of `TestOnlyAnAnswerChangesANamesAddresses` | A name that appears in an earlier search domain is followed there | Reversed with the product, whose first rule was never released. A name still never falls to a later domain |
| `wire_test.go`, the nested snapshots, the shared call, the nested seeds of two fuzz tests | Deleted with their code | As strict. `frame_test.go` has the round trip, the refusals by name and the fuzzing. The other cases were flaws that only the old encoding could have |
| `malformedFromPeer` | Its half for gRPC is gone | As strict. The stream has three of its four cases, and the fourth was an empty envelope |
| `outgoing_test.go` | The test has the loop that asks | As strict. The product's loop is the stream's, which `TestASlowLinkIsWaitedFor` checks |
| `users_test.go` | The snapshot is well formed | As strict. It demands the same words |
| `seal_test.go`, both `keys_test.go` | A key says whether it seals | Stricter: the six cases, and two more |
| `takeover_test.go`, `maps-v2.txt`, `waiters_test.go` | `waiting` may be absent | As strict. Its line is again that of 6ddb613d, the new shape has a new name, and its entries must be taken over |
| `TestTheCertificateFollowsItsFiles`, `TestAReplacedSecretOpensNoEarlierTicket` | They force a reading, where they used to age the last | As strict, with the new test in which only time passes |
| Two tests of the controller's drains | An evicted guard stays held after an uncordon | The old ones demanded the bug. With no guard ever let go there, `TestAGuardsRolloutDrainsNothing` fails |
| Three tests of a call in doubt (J2) | The later message must arrive, with its header | Stricter. The old ones demanded its loss. The 1011 and the ban on repeats remain |
| `TestAHalfClosedClientThatMissesItsRepliesGetsNoCleanClose` (J4) | The 1011 comes after `Outage` | Stricter, with the new test that demands the replies in a shorter one |
| `expect_test.go` | Its backends of HTTP/1.0 send a length | The same assertions. A backend that sends none now has its clients closed, which is J1's cost |
| `TestADrainEvictsPairsWhosePeersAreNotReading` | Its fifth kind is gone | That kind demanded J3's loss. A new test demands all of its bytes |
| The core's tests of receipts, and `straggler.txt` | A worker's exit is a loss, a trial follows, and `NoReceipt` is gone | Stricter |
| `TestAMemberOnNoKnownHostCountsAsOnEachThatIsDrained` | Three ports on one host cannot be spared | Stricter. Each old assertion is made with one port |
| The lists of mutations | Seven follow their code, one goes with `NoReceipt`, and ten are new | As strict, by reading |
| `TestAGuestOutlivesPatchingItsKernel` | Its guest has one thread, and it runs all eight rounds | It checks the only guests with two processors that remain |
| `back_test.go`, `raise_test.go`, CI's summary, the suite's failures, the outgrown Prepare | More cases | Stricter |
| The store's tests, the edge's pools, `AddMember`, the busy router, `Notef`, the count of duplicates | Signatures, and waits in a set-up | No assertion changed |

## A later reading

Another model read the changes that came after this review, and those that this review made. It ran nothing.

| test | verdict |
|---|---|
| The latecomer's test of [T39](../bugs/T39-a-guest-five-minutes-after-its-boot.md), the renamed pin in `verdict_test.go`, and `owners_test.go` | As strict |
| `times.txt` | It also sets when a test is taken to have hung. That rose by ten minutes at most, and no assertion changed |
| `TestTinyMaps` | Stricter overall, and narrower in two ways. A run that came to rest stopped 50 s and a grace period after the healing, where it had gone on for up to five minutes. And it no longer waited for buckets to be taken back before its clients closed. It now keeps both waits, and waives only their timeouts; 10,000 schedules passed |
