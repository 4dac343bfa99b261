# Tests that changed with births, quiet sockets, the edge's routes, merging and Kubernetes

These are the changes from 6ddb613d to 163217f7. Each verdict is by a model that did not make that change.

## The first reading

Several models tried the new work, and judged the tests that had changed with it.

| test | as strict as before? |
|---|---|
| `overdue`, `last_words`, `connect`, both `state` tests, `TestAMoveDoesNotRestartTheIdleTime`, the monitoring test, and the functions that were split | Yes. |
| V13b's three and V32's one, which were expected to fail | Stricter, since they must now pass. V13b's skip for a user with no privilege on a host with a low `wmem_max`. |
| `TestAnExitNeverPassesOffPartAsTheWhole` and `TestABacklogIsGuardedFromBeforeTheVote`, which now forbid a wider buffer; `removed_test.go` | Yes. |
| `routing/ways_test.go` | Stricter. The checks that it dropped were of deleted code. |
| The capture's two new excuses, for a second answer to a SYN and for a narrowed path | **No.** Made-up traces got past both, so they were narrowed. |
| `TestASuccessorTakesTheShareOfOneThatDoesNot` | Stricter. It has the 7.2 s of 4c1246d1 again. |
| The simulation's planner, which now announces itself | Yes. It shifts the schedules, and weakens no check. |
| The likeness of a born and a repaired socket | **No.** It never checked repair's congestion window, and was mended. Its slack for the receive window is sound. |
| The fixture of `kernel/repair`, which now uses births | **No.** Plain repair lost tests on the host, `TestTwins` among them. `TestByRepairAlone` was added. |
| `TestALabsWorkerCannotBindASocketThatItHasLent`, `TestALegThatOutlastsItsClientMovesByItsOwnName` | Yes. Only a lent socket is in repair mode, and the second still matches exactly. |
| `TestRunningOutOfDescriptorsUnawaresLosesNothing` | Yes for lending, but **nothing starved a source that reads in place.** A test of that was added. |
| `proven_test.go`, whose targets are slow for one round | Yes, with the same assertions. |
| The audit's `forged-tunnels` | Yes, by reading. It still demands no answer, and that forgeries stop before the tag. |
| The upgrade from 0.2.0, and V47's test | Stricter. That upgrade now runs only with GRO. |
| The capture's trail | Yes, while epochs are under 2^18. |
| The Kubernetes lab's fixed address for its router | Sound. |
| The edge's tests that now expect `Connection: close` | Yes, but `TestAnExchangeMovesAfterEveryByte` **no longer showed that a leg is kept across moves.** That was restored. |
| `TestTheAgentIsToldWhenARoutesLastBackendGoes`, `TestPairsMoveToAndFromTheOldestKernel` | Stricter. The second was only read. |

## The second reading

Another model read what those had changed in their turn. It ran nothing.

| test | as strict as before? |
|---|---|
| The capture's two excuses, as narrowed | Stricter than their first form, and **looser than 6ddb613d,** which had neither and so blamed sound runs. The narrowed path's needs IPv6 and a WAN that sets an MTU. The second answer's applies to every capture, and does not ask whether a handoff came between. So a repeated SYN that is wrongly steered to another gateway, half a second or more later, goes unseen if the first then stays silent. The lossy runs were not repeated after the narrowing. |
| `TestAnExchangeMovesAfterEveryByte` | Stricter. It shows both that a leg ends after a body, and that the next is kept. |
| `TestAfterAnEarlyAnswerTheBodyGoesOnOnlyIfItWasAccepted`, and four cases in `http1` | Yes. They still match every byte, and a new test has the bodies that keep their leg. |
| `TestTheAgentIsToldWhenARoutesLastBackendGoes` | Stricter. It has the three old checks, and tolerates no stale report. |
| `TestPairsMoveToAndFromTheOldestKernel` | Stricter. Its new wait comes before the drain, which the power cut still follows at once. |
| `TestAPeersWindowAtAMoveLimitsNoLaterSegment` | Stricter, by one assertion. |
| The likeness test | Stricter: a window of 10 for a birth, and 10 or 11 for a repair. The subtraction is unsigned, so a smaller one fails too. |
| `TestByRepairAlone` | It restores twelve tests, unchanged. Its list is fixed, so a new test with its own fleet must be added to it. |
| `TestTheFINOfADeadWorkersOldSocketNeverLeaves` | New, and sound: it waits until the old socket has a FIN to send. It has not been seen to fail on broken code. **A fifth case, a death before the vote, hung in two runs of three and was left out.** A `relay status` in it had probably held the vote past its timeout, and it passed without that call. That cause is not proved. |
| `TestAnAgentThatHasRunOutOfDescriptorsLosesNothingThatItReadsInPlace` | New, and sound. It ignores the drain's exit status, and demands a read in place and every client. |
| `survey.WithoutUnplugged`, in the audit, chaos and `e2e` | Yes. It drops only sockets on the device that does not exist, which can neither send nor receive. To count them could have excused a loss. |
| `wantInGuest` | Yes. The count is still exact, and is taken at once. It then waits for the old sockets to close, so no bucket returns to that guest while they are open. |
| Kubernetes: `' n7 '` and `' n6 '` in place of `n7` and `n6` | Stricter where the name must appear, and right where it must not. As before, `fails says` also passes if `kubectl` itself fails. |
| Kubernetes: the eight cases of `faults.sh` | New, and sound. `hung_drain` kills the controller while the agent is still paused, which forces the race. `all_at_once` does not demand that any drain succeeds. |
| `fillSYNs` | Yes. It changes only the acknowledgement of a bare SYN, which has none. Its test shows that a sender which is one byte behind still fails. |

### The fix for proven targets (fbd5aac7)

It is sound. The proven are asked once, and the same look falls back to the usual choice, so they can no longer be taken for the fleet. Only targets with nothing against them count toward the three quarters.
"One second" is the most that they get: 16 or fewer get 100 ms after the first good answer, so a busy fleet may fall back sooner. Its test demands a successful drain and more than one target, but does not check evenness.

### Other changes

No other fault test has a new limit, timing, workload or seed. These are the nearest.

| test | verdict |
|---|---|
| The `crash` tests with idle clients | **Their path changed, though they were not edited.** A quiet socket is now read in place. One new test has three recoveries with descriptors. The other points of death meet a lent descriptor only on sockets that are not quiet. |
| `TestEveryProgramLoads` | Stricter: four sets of settings, and a budget. It loads the doctor's settings itself, and no longer calls `ProbeFront` and `ProbeGate`. |
| The simulation's sockets in place | They need bit 56 of the seed, which no older suite and no seed of `TestSeedsThatHaveFailed` has. The planner's change does shift those seeds' schedules again. |
| `lab/load` and `lab/machines` | Quiet clients are a new mode, which is off by default. A load on separate machines now connects in waves of 128,000. |

In CI only the upgrade from 0.2.0 starts a whole fleet with GRO, though real hosts have it on.

## The third reading

Another model read five later changes that it had not made, and tried to narrow one excuse.

### The floor for suspended sockets (de32019f)

**It checks more, but its floor was looser.** Every old schedule still runs, and a fifth as many again must keep every promise. The floor is still 100 in a thousand, but it now counts both kinds of schedule.

| schedules | the floor | from the usual weather | from the added fifth |
|---|---|---|---|
| 5,000, at 6ddb613d | 500 | 502 | none |
| 5,000 | 500 | 504 | 323 |
| 20,000 | 2,000 | **1,991** | 1,340 |
| 50,000 | 5,000 | 5,062 | 3,550 |

So the change hid no loss since 6ddb613d. The old floor was wrong: it stood at what is usual, where the others stand at half, and any shift of the schedules could fail it.
But the added fifth gives two thirds of it, so the usual weather could have fallen to a third unseen. The reader therefore added a floor of 70 for the usual weather alone. That is still under the old 100.

### The guest's stale breakpoints (f2b46d35)

**Stricter,** by reading. No assertion, limit or load changed, and a guest that panics in its boot is no longer booted again. A real `int3` and every other oops still end the guest.
`TestAGuestOutlivesPatchingItsKernel` also passes if it meets no stale breakpoint.

### Three more, by reading

| test | as strict as before? |
|---|---|
| `TestPairsMoveToAndFromTheOldestKernel`, which no longer counts the edge's health checks | Yes. The count is still exact, and a leg from the gateway's own address now fails it. |
| `TestAClientThatAThirdGatewayMayHaveIsNoWaiter`, whose case has two other holders in place of one | Yes. The old input must now name both holders, and the core may reset that client only once both are dead. No test has two holders of which neither is the route's. |
| The audit's P2 and P4, which now excuse the handshakes that a move or a limited drain counts | **Looser than before,** and true to the promises as they stood at 6ddb613d. Each count excuses one client once. P4 takes every client for a straggler when it works out the earliest time, and P2 takes any client that has yet to get a byte for unfinished. |

### The excuse for a second answer stays as it is

It should apply only after a handoff, but a capture has only what the gateways sent. Each sign of a handoff that it might demand is missing from some sound run.

| it might demand | a sound run without that |
|---|---|
| the new owner's keepalive, between the answers | `Prompt` waits for a sweep, and sends nothing for a doubtful handshake. The repeated SYN may come first. |
| that another connection moved between those gateways | The handshake may be all that its bucket has. |
| a handoff in the agents' logs | A failover has none. Most callers of `capture.Check` also give it no history. |

To be exact it needs each bucket's owner over time, from every caller. Until then the gap that the second reading found is open.
