# Changed tests, the second time

The [rule](changed-tests.md) is the same: a fault test that is wrong is replaced by one as strict, and someone who did not write the change
checks it. This covers dbe2a2d to 05d4ee9, in which the grace period replaced the prompt reset and `relay router` was deleted.
The verdicts come from reading the diffs. The authors' accounts of failures were not reproduced. [A second reader](#the-second-reading) checked the mendings below, and what changed up to 4681f51.

## Weaker than they needed to be, and now mended

Each passes, on a busy host.

| test | what was wrong | now |
|---|---|---|
| `TestADrainNamesATargetThatLostTheStore...` | After one failure it set its fault up again without end, whatever the error said. | Three tries at most, and a drain that fails must still name the target. It is still a retry. |
| `TestTenThousandMoves` | The wider limit is for a clock that gains, but it let the clock lose as much. | It may lose 2 ms a move, as before. Not run in a guest. |
| chaos's `undrain` | 90 s became 5 minutes everywhere, though only a fleet with faults needs that. | A fleet with no fault has 90 s. |
| `TestWelcome`, `TestAnotherIncarnationDoesNotAnswerForTheLast` | Lost with the old failure detector, though the new one has both rules. | Back. Each fails when its rule is removed, and no other test of the package does. |
| `TestAConnectionNoticesAnythingButItsOwnBytes` | Lost when the clients were merged, so nothing showed that the echo load sees damage. | `TestAnEchoerNoticesAnythingButItsOwnBytes`, which fails when the check is removed. |
| `TestTrafficAloneRenewsTheLeaseAndIsNoneTheWorse` | Its replacement did not check that a renewal costs the client no retransmission. | Back. |
| `TestFaultsOfAHost` | The case of a wrong `addr` went with the router, though the doctor still checks it. | Back, on a gateway. |

## Weaker at 05d4ee9, and restored since

| test | what was wrong | now |
|---|---|---|
| chaos: a client that never connected (082d5f9) | Any SYN that a gateway swallowed was excused while the store was out. | 9b2ac8e: a gateway that has the bucket must answer, and a case shows it. A gate that could not be read still counts as not having it. |
| chaos: `queue` | It lasted 5 s at most, though its author had seen resets at 10 s. | 71b9d7a: 12 s, with a fix to the gate. |
| audit: `full-link` | Its workload was eased after a failure. | d66a715: the overload is back as `overloaded-link`. It had found real faults, and **[still fails](../../lab/audit/README.md)**. The first version was never committed, so the two cannot be compared. |
| `TestHostsThatStayBusyAreStillDrainedIn30Seconds` | 24 s became 26 s. | a93dbe2: 24 s, and the drain is faster. |
| `TestTenThousandMoves` | The clock could gain a fifth of a move's time. | a93dbe2: 2 ms. Nothing was done about the 2.1 to 2.5 ms seen in a starved guest, so it may fail there again. |

## Weaker, and left so

| test | change | verdict |
|---|---|---|
| chaos: a bucket that is held up (f5bfc68) | A missing answer is excused if no gate could reset in that bucket and any node had a fault. | **Wide.** It takes the gates' own word, and the fault need not be related. A bucket that is wrongly stuck shows only once no fault is left. Since 9b2ac8e it excuses no SYN at a gateway that has the bucket. |
| chaos: patience | 90 s became 6 minutes. | **Looser, with reason:** faults are longer, and TCP backs off. A lost client's packets are judged one by one, but a survivor may now stall for 6 minutes unnoticed. |
| simulation: a SYN answered by a dead gateway | It excuses the connection. | **Too wide:** it also excuses one that is already established elsewhere. With `&& c.home == nil` in `noteGreeting`, 200,000 schedules pass. It was left, so as not to change the checks under the last million. |
| simulation: floors | Running gateways declared dead: 190 became 14 in 1,000 schedules. | Needed, since a death now takes the grace period, and each is now checked. But that path gets a thirteenth of the exercise. |
| audit: P2 | One move to a gateway that has returned needs no command. | Needed, but it covers any connection opened since that gateway left, even long after its return. A roll likewise gets one more move from each gateway. |
| `TestUpgradingTheKernel` (087f071) | Its guest gets two threads and a high priority. | No assertion changed, but it is an easier machine. |

## As strict, or made necessary by the new design

| tests | change | why it stands |
|---|---|---|
| faults, crash, e2e, monitoring; the audit's `isolated`, `stragglers`, `removal` | a short grace period, or `relay dead` first | A death comes about as soon as before, so "must not be declared dead" can still fail. The 15 s is unchanged. |
| `expectSameLives` | compares incarnation, life and mode | Being unheard is now reversible. The wait is longer. |
| a straggler's ended tuple | the successor must now answer | The design reversed it. The connections must outlive the holder. |
| broken fronts | a stale front fails the drain, and is named | There are no evictions. The source is now powered off as well. "Nothing reaches it afterwards" is gone by design. |
| chaos: deaths and resets | a cut is no death; no reset before proof; a refusal excuses only its own client | Stricter. A planted bug shows that it can fail. |
| chaos: no store, no reset; fixed neighbours behind routers | new | By design; and the judge cannot follow a packet that ARP holds. |
| the capture | two answers to a SYN, a gap in sequence numbers, an old socket's ACKs | Each only around a cut, freeze, queue or power loss of that gateway, or of every front. Each has cases on both sides. The bench gets none. |
| simulation: slow handshakes, clients that give up, workers without a beacon, fronts cut off in a drain | new excuses | Each is for a case that it could not reach before. One sender now ignores the lease, which is stricter. |
| audit: the WAN stops losing packets at the end | timing | Made after a failure, but the capture showed the reset leaving. It comes after the last fault, and patience is unchanged. |
| audit: the other new rounds | faults spaced differently | No limit changed. Their first versions were never committed, so this is their author's word. |
| bulk data through holds | retransmissions must equal duplicates | A lost segment still fails it. A needless retransmission no longer does; a doubled frame now does. |
| the order of a replay; packets while phases change | the sender keeps to one processor, and yields | The same packets and assertions. |
| `TestPartlyAcknowledgedSegment`, `TestDumpSeesThePath` | timers stopped; the dump repeated until no timer fired | The repeat does not look at what is asserted. |
| repair and datapath on 6.1 | assert the fallback | Unchanged on kernels that have the feature. |
| SYN cookies of two namespaces; half-closed clients in a guest | set-up | The tests were wrong. Fresh half-closed clients now go through every drain. |
| ECN, MTU, closed ports, the doctor, rolls `--only gateways`, a front's reason | follow the requirements | The same faults against the new limits. |
| no keepalives in test clients; a larger flood for retention; a fake worker that declines a poll | set-up | No assertion changed. |
| a marked gateway cedes; a stale front feeds an old owner; a long freeze | rewritten | Each asserts more than it did. |

## The second reading

By someone who wrote none of it, from the diffs of 05d4ee9 to 4681f51 and a few earlier ones that are not named above. No failure was reproduced.

| test | change | verdict |
|---|---|---|
| the mendings (36fe60d) | see the first table | **Each is stricter.** Their mutations were not tried again. The drain test still sets its fault up as many as three times. |
| chaos: a gate that doubts its clock (735381f) | A new excuse for a missing reset, after a failure. | **Looser, with reason.** It is the gate's own rule in `may_reset`, at that gateway only, and excuses no SYN; four cases show that it can fail. But it takes the gate's word, any node's fault will do, and it covers a packet up to a sample before the leap. A gate that leapt without cause would show only once no fault is left. promises.md got the exception in the same commit. |
| three tests of a wrong verdict (11b8955) | Each waits 5 s longer. | **As strict.** The fix put the earliest verdict off by just that, so the old waits could no longer fail. Three cases were added. |
| `TestNewClientsAreServedThoughAnUnheardSourcesTargetHasNoAgent` (a93dbe2) | A grace period of 60 s, not 1 s. | **The test was wrong:** it expects clients to outlive a cut that is longer than 1 s. No assertion changed. |
| `TestClientsOutliveALinkThatRelaysOwnTrafficFills` (9086cf0) | shares a helper | The same rate, queue, 12 s and check. |
| the bench (3288d56) | Clients get 10 cores, not 7, and twice the processes. Gateways get 19, not 22. | No limit or traffic changed, and it is not a fault test. **Figures from before and after cannot be compared.** |
| simulation: slow handshakes, forged SYNs, the weather | a narrower excuse; every seed is a new schedule | The excuse needs a cookie, or a socket that was really ended, as `blame.go` shows. The rest is its author's word. The one in `noteGreeting` is still too wide. |
| a panic in `Serve`, an adopt that is called off, parked streams, the clock in a frame | expect more; mask 14 bits that `clock_test.go` checks | As strict. |
| `TestAnyRecordsWithAnyMoves` (1795a0b) | 100 cases from `math/rand` | The same check and about the same bounds, but no shrinking. No test of `relaytls` or `relayws` lost its name in that move. |
| `TestAnIdleConnectionHoldsNoBuffer` (744aadb, after the rest) | 1,000 connections and 7,600 bytes, not 300 and 8,000 | **Looser by about 200 bytes, after a failure,** by its author's figures. A limit of 7,400 would be as strict. Not a fault test. |
| renames (c179724, 2643fbe), the check of links, a mutation marked redundant | words; `node_modules` is skipped | No assertion changed. The mutation's reason was not tested. |

Three commits also added exceptions to promises.md (11b8955, 735381f, 9086cf0), and 71b9d7a removed one. The audit's judges were not loosened to match.

## The 49 names that have gone

Without their `Test`.

| fate | old name | now |
|---|---|---|
| lost, and back (4) | see above | |
| renamed (10) | ABuriedGatewaySendsNothingForWhatItLost, OnlyAPeerThatCanNeverSendAgainIsBuried, TheDyingAndTheDeadAreCondemned, ARemovedGatewayStaysBuried..., AStoreThatHasForgottenABurial..., ARollCallComesBeforeAnyInheritance, AFewNeighboursShareAnEstateEvenly, AnEstateIsSettled..., OnlyTheLikelyHeirs..., AParkedSocketWaits... | the same, in ordinary words |
| replaced (3) | Verdicts, BurialWaitsForTheFronts..., SilenceMustBeUnbroken... | `failover/detector_test.go` |
| replaced (3) | OnlyAnAllowedIncarnationGetsALease, PingsAreAnsweredAndRenewTheLease, AnHeirAnswersOnlyTheSYNs... | the datapath's `lease_test.go` and `successor_test.go` |
| replaced (4) | ADrainOutlastsABrokenFront, ADrainWaitsForAStaleFront..., AFrontThatFallsSilent..., ABarrierWaitsForEveryFrontThatIsNotEvicted | `lab/test/fronts`, and the store's `fronts_test.go` |
| replaced (4) | ARefusalExcusesOneClient, OnlyAFaultInAPacketsWayExcusesATimeout, OnlyASilentHolder..., OnlyItsOwnFront... | chaos's `judge_test.go` and `tries_test.go` |
| replaced (3) | AStragglersTupleStaysWithItsHolder..., ADrainWaitsOutABurst, EveryReasonInTheProtocolHasALabel | AConnectionOnAnEndedStragglersTuple..., NothingMovesInABurst..., TheWireHasEveryReason... |
| went with the router (10) | all nine in `internal/router`, and ARouterThatMissedARemoval... | |
| went with the old failure detector (7) | AWitnessKnowsWhenItIsDeaf, AWitnessThatWasDeaf..., AWitnessThatWasPaused..., AStoreThatHasJustComeBack..., AnAgentMustShowItself..., OnlyAQuickElection..., ABarrierIsSharedOnlyIf... | the new one counts rounds, and has a grace period |
| went with its function (1) | WithReplacesClaimsAndIntentsInACopy | |

## One more, after the last audit

`TestADeathWithinTheGracePeriodIsCaught` failed because the one gateway that its planted bug killed seems to have had no clients, so there was no
reset to report. A reader who had not written it refused the first change, from 4 cuts to 12, which only gave it more chances. Another approved the
second: the same four cuts with no operator, so that every gateway has clients. It then passed 4 of 4, with about 50 resets reported each time.
