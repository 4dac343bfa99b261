# Changed tests, the fourth time

The [rule](changed-tests.md) is the same. This covers the last changes up to a33b20b, and was written by someone who made none of them.
The verdicts come from reading the diffs, unless a row says that it was run. No fix was undone to see its test fail. None is wrong.

## Looser

| test | was the old one wrong? | what is lost |
|---|---|---|
| `TestARemovedFrontHoldsNothingUpAndCountsAgainIfItReturns` (a070fb8) | Yes, since [S14's fix](../bugs/S14-removed-address.md) needs a removed front's enrolment. | One key may stay, and must. Any other still fails. So the store keeps a key for each name and address that a front has had, until it is emptied. |
| `TestARequestThatMeetsShutdownGoesToAnotherWorker` (89ce9ae) | On Go 1.24, whose `net/http` serves the request that it has read. | On 1.24 alone, one case of three no longer sees the pipelined request reach another worker. It demands the first answer, whole, with `Connection: close`. Later versions are judged as before. **Since undone:** the test is as it was, and [the system was fixed](../bugs/L15-a-request-meets-shutdown.md). |
| `TestDesertedDrains` (a33b20b) | Its floor on commits that are left had become their mean. | **The workload was doubled and the floor was not,** so half the rate now passes. Every earlier seed still runs under the same judge, and as many commits must be seen. |

## As strict, or stricter

| test | what changed | verdict |
|---|---|---|
| `TestASnapshotOfARunningLogIsNoticedAfterAReboot` (d9905ee) | It moved from `fanout` to Tidewater's gateway. | As strict. It has the same history, and demands the client's error. Run: it shows L3, as a message after the gap. |
| `agenttest` (8ea8154) | Six fleets run at a time, and the twin has no addresses. | As strict. No assertion, timeout or load within a test changed. They no longer starve one another, which none set out to test. No test takes a second fleet, or goes parallel while it has one, so the bound cannot hang them. |
| `TestAFollowerKeepsItsMembersWhenAnotherDiscardsABackup` (3b3b1a2) | It lets the watch catch up, and has one more check. | Stricter. Run: it passes. |
| `TestADrainGoesRoundATargetThatStaysAway` (4c754e3) | The trap for stragglers is set after their buckets have left. Two cases lose the store. | Stricter. The checks are the same, and the trap can no longer spring on a handoff of buckets alone. |
| `TestACommitOutlivesItsDrainedSourceAndTheStore` (4c754e3) | Replaced by those two cases, a test of the store and one of the census. | As strict. The old one gave the target no word of the commit, so it could not be told from an abort. The new ones need some daemon to remember the commit, as the fix does. |
| the simulation (4c754e3, 85a425b) | Two excuses are gone, deserted drains lose the store, and `checkEmpty` wants a commit for that very target. | Stricter. Its fronts put their commits back at once, so only the lab tries a memory that comes late. |
| `TestANewClientWaitsForAPortThatHasLostItsWorker` (d27185d) | It turns the wait on, and first demands a refusal with it off. | Stricter. |
| `TestAVerdictSparesAHandshakeThatBeginsAsItIsCarriedOut` (2d618c5) | The kernel answers just before the SYN, and not after it. | Stricter: that is the harder order. It passes since 50b3cdd with the same assertion. The easier order was not kept as a case. |
| `TestAForgottenHandshakeIsAwaitedThoughItsBucketFailsOver` (2d618c5) | Its name. | As strict. The second move, which the old name claimed, has a test of its own. |
| `TestOnlyACookieThatTheOwnerRefusesIsALatecomer` (1a077bf) | Its setup became a function. | As strict. Its new neighbour sends only one byte, and so misses [a fault](../bugs/S15b-latecomers.md#review). |
| `TestAFrontWithoutItsProgramsResetsNobody` (2eae92e) | It waits for every hook's program to go before it starts the next front. | As strict. The front is without them for longer. |
| `TestWhatTheAgentKeeps` (dac16c3) | Its stand-in for systemd holds descriptors by name. Two functions were split. | As strict. The stand-in is never full or slow, so neither is tried. |
| `TestUpkeepUnderSystemd` (dac16c3) | A client's input must outlast the restart and the kill. | Stricter. |
| `TestNoBucketIsPassedOnIfEveryTargetRejectsTheState` (9fe62fe) | Its gateway names a blocker, so that the drain lasts until a detour is due. | Stricter, with the same assertion. |

## A second reading of 50b3cdd, 9fe62fe and a33b20b

This too is by someone who made none of them. "Undone" means that the condition was taken out, and the test was seen to fail.

| test | verdict |
|---|---|
| `TestASupersededSocketEndsInSilence`, and two transcripts | As strict. They have one more round trip, and the same ending. They fail if the first verdict acts. |
| `TestAVerdictOnATuplesLastConnectionDoesNotEndItsNext` | As strict. It begins under a seal. Undone: the order of questions. |
| `TestAVerdictOnAnEmptyTupleDoesNotEndAConnectionThatAFloodHid` | As strict, likewise. Undone: each of the two checks for an open socket. |
| W29f's two tests | Moved, with the same steps and assertions. Undone: the seal, and the late report. |
| `TestNoBucketIsPassedOnIfEveryTargetRejectsTheState` | Stricter, by reading. |
| `TestDesertedDrains` | Its judge is as strict, and sees more schedules. Its floor is as strict by count, and half as strict by rate. The floor proves coverage and is no promise, so that can stand. |
