# Changed tests of the proxy, the handshakes and the restored ones

A model that wrote none of these changes read them at 50eed63f, against 4c1246d1, in one short pass. It ran nothing, so this is no check of the promises under load.
Each verdict is for the new rule, and not for the old one.

**What needs a decision.**

1. **A worker's exit lost a protection along with its tests.** An outage of the gate, or a full link, used to be taken off a handshake's time. `Excuse` and `delayedHere` are gone. A drain with no limit does not need them, but an exit still closes a handshake after 15 s, or 25 s if it makes progress. So an exit during such a fault can end a client that 4c1246d1 kept. The same holds for a page that stalls in a drain. This follows from the code, and was not reproduced.
2. **P40 now disagrees with the contract.** The contract says that `--within D` takes at least half of D, with no exception. The order of the promises supports the change, but the contract does not yet have it.
3. **H2 is looser than its rule.** It still lets a drain with no limit close a silent client after 15 s.
4. **No test of the proxy pins the one second.** They all read `hold.Tolerance`, so they would follow it to a larger value.

## The proxy and the log

| test | verdict |
|---|---|
| `TestAProxyThatIsCutOffSendsNothingFromLongAfterAnUnsubscribe` | It is as strict, and adds a close. It has one round for each case where it had 20, but it has no retry. |
| `TestPlacesAreFoundThoughTheLogIsSlowToAnswer` | It is as strict. The channel that ends is quiet in the cut, as the rule requires. |
| `TestNoOlderUpdateFollowsASnapshotThatWasAskedForInACut` | It is as strict about the order and the 1011. It is looser in one way: the older update may come twice. |
| `TestALogThatStaysAwayStopsNoTrafficAndGivesNoChannelAWrongStart` | **It is looser.** It no longer has a client that subscribes again in an outage, and already has all of that channel's messages. The test above is not that case, since its client lacks one. |
| `TestWhatIsPublishedWaitsForTheWholeOfALongAnswer` | It is as strict. It demands the exact order in both cases. |
| `TestALongAnswerEndsAChannelWhereItsOrderArrives`, and the new one for a quiet channel | They are stricter for an early order. **They are looser** for a late order that comes within the second on a busy channel: a needless 1011 there would pass. |
| `TestNoMessageFollowsAnAnswerThatIsCutShort` | It is stricter. It has eight cases, demands that the loss is counted, and keeps the old outcome for a whole answer. |
| `TestACutIsNotANewClientsTime` | It is as strict against a limit of 30 s, and adds a later cut. It no longer shows that a cut is excused when the limit runs out, since that limit is now 10 minutes. The idle close has its own test. |
| `TestAPauseOfTheProxyIsNotAClientsTime` | It is as strict. It sets the old 30 s itself, and still pauses for 31 s. |
| The vanished client's test | It is stricter for a download and a WebSocket, which must survive a cut of 63 s. **It is looser** in that the held stream is gone. The new test of `--stop-timeout` checks the message and not the exit status, and allows a minute for 1 s. |
| G25's | It is stricter. The mark is gone, and four cases demand the order. |
| G17b's | It is stricter. The mark is gone, and it demands 1011 with no short message before it. |
| The stop test of `api` | It is stricter. It has five kinds of caller where it had one. |
| The deleted tests of `HeadAt` and of the clock's watch, V54b's too | They went with their code. No test replaces V54b's, so its fix rests on the fact that this code is gone. |
| The deleted tests of the head's stages, the lock file and the old state | They went with their code. Version 1 of the state was dropped from its test, which does not check that it is refused. The test of a lock that cannot be taken is as strict. |
| `Cluster.KillLeader` | It is as strict. It finds the leader in the same way, and still sends SIGKILL and waits. |

## The restored tests

| test | verdict |
|---|---|
| `TestUpgradingTheKernel` | It is stricter. The guest has the default number of processors, and not four. |
| `TestAGatewayThatRebootsQuicklyKeepsItsBuckets` | It is stricter. The fronts run throughout. |
| `TestATargetThatFailsBeforeItsVoteFreezesNoStraggler` | It is stricter. It has one try, and the trap must spring. The abort that it awaits could still be that of an earlier handoff which lost its yields. |
| The leader that "dies just before it is dying" | It is stricter. It fails if it strikes late, and the old case stays. |
| X13 | It is stricter. Every connection outside the one handoff must echo. It uses a move, so it no longer tries a drain with several handoffs at their commits. |
| V46 | It is stricter, with three more marks. Each takes any error for a refusal, so it should check the cause once the hole is closed. |
| V38 | Its test is unchanged, and the entry is narrower. V38b has no test. |

## The handshakes

| test | verdict |
|---|---|
| Q3 and Q9 | They are as strict for P97, which now needs a limit. Neither checks the count of handshakes, or drains a flood with no limit. |
| Q8 | It keeps its assertions, and still demands that the flood made the gateway forget. **It is looser** in that only a drain with `--evict` is tried, though its promise needs no limit. |
| H2 | Its code is unchanged, and its wording now matches that code. **It is looser than the new rule:** a drain that closed silent clients after 15 s and ended by 22 s would pass. |
| `failover_outage_test.go` | For a drain, the tests of patience replace it, and are stricter. **It is looser for a worker's exit,** whose cases have no successor. |
| `TestOutputThatThisHostRefusesIsNotTheClientsDelay` | It went with its code. **It is looser** for an exit and for a page: nothing catches a client being blamed for this host's full link. |
| `TestADrainHurriesNoClientWhileItsGateHasNoLease` | Its successor is as strict about what a worker is told. It never takes the lease away, and nothing calls `SetLeased` any more. |
| K19's old test | Its successor is stricter. Eight cases demand the exact time and the count. |
| The patient Yields of `relaytest` | They match a drain with no limit. Tests that use them no longer meet the 15 s limit on a handshake, and are not told that the time is up. |
| `TestADrainWaitsForAnOpenPortsCookieOrCountsIt` | It is as strict. It is new since 4c1246d1, and the second listener only gives the drain a target. Another new test covers a target with no listener. |

## The promises

| promise | verdict |
|---|---|
| P40 | **It is looser than the contract.** A script can no longer rely on half of D if the gateway cannot serve a port. The contract's exception covers lending, and not a drain's pace. |
| P102 | It is narrower than it was, and agrees with the contract. A connection that has ended, and that a target refuses, may now be evicted. The test still spares one whose leg alone has ended. The reader did not check whether an ended one can have bytes undelivered. |
| P106 | It is looser about room, and stricter about a `Write`. It agrees with the contract, which says only that a gateway "may lend". It does not say what becomes of the clients if there is no room. |

## What has been mended since

The model that made these changes has run them, and nobody else has checked them yet.

| finding | now |
|---|---|
| An exit lost its protection in an outage or at a full link | It was a bug, [K19g](../bugs/K19g-an-exit-blamed-a-client-for-a-cut.md), and is fixed. One test has both faults, for `Close` and for `Retire`. |
| The patient Yields of `relaytest` | Those for a retiring worker are an exit's again. |
| P40 | It [holds as the contract has it](../bugs/P40-a-loan-ended-a-slow-drain.md). |
| H2 | A silent client must keep its connection for its whole 25 s. |
| Q8 | It has a round with no limit again, beside the one with. |
| The one second | The tests have their own constant. |
| A client that subscribes again in an outage | It is back, on a channel whose messages it has. |
| A late order within the second | It has a test, which fails on a 1011 unless the second has passed. |
| The older update | It may come once. |
| The vanished client | The held stream is back, and must not be reset. `--stop-timeout` must exit 1, within 20 s. |
| Version 1 of the state | It must be refused. |

Not mended: Q3 and Q9 drain no flood without a limit, V54b has no test, and nothing takes a lease away in the test of what a worker is told.
