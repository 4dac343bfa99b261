# Tests that were changed after they failed

A fault test may not be loosened. One that is wrong is replaced by one as strict, and someone who did not write the change
checks it. These are the verdicts as they stand, from runs on a busy machine. The first reader's own mendings had [a second](#the-second-reading).

## Weaker than they needed to be, and now mended

**A reset after both FINs (c09ad47).** Some excuse is needed: without one, six passes of the move tests failed three times.
But this one covered every such reset, and hid the nudge in LAST_ACK. Now an end is excused one reset for each repeat of its
FIN, and no more than its own kernel retransmitted. `TestOverdueLastFINIsNotResent` forces the race: with the bug put back it
failed 9 times of 9. Without the bug, 6,075 cases on four crowded cores passed.

**A drain across a wiped store** was loosened twice: to 12 s with a second try, and then (658d4af) to no bound of its own. Both are undone
(a23ac09). It has `--within 4s` and one try, as at first, and [can still miss that](#not-settled).

**Renewal by traffic (b6797ce).** The old test was wrong, and still fails. It ended the lease in the middle of an echo, when
the client may have nothing more to send, and only arriving packets renew. But its replacement no longer showed that traffic
revives a lapsed lease. `TestTrafficAloneRevivesALapsedLease` does. Both fail if the gate does not prod on traffic.

**The simulation's excuses after an owner's death (1566fdd).** Every connection in a dead owner's buckets used to be excused, so the two excuses
that replaced that were stricter. But both were wider than the promises. One covered any handshake with an heir on a tuple that any gate had a
route for, for the rest of its life. Now a holder must have the tuple, and the handshake must be unfinished when the heir hears so. That
[found a bug](../decisions/heirs.md#stragglers-the-options), in 2 of 540,000 schedules. The other covered any closed connection, and now needs the dead owner to have had a route for it.
Two earlier forms of the first asked more than the promise, and were replaced after they failed. One forgot that a stale front can take the ACK
to the holder (seeds 118132 and 312746). One judged at the heir's write of the route, and not when it heard (283565).

**`relay move` of more than there are (e627932).** That is a fair change of behaviour, and the new assertion is exact. But it also
let a move succeed far short of its count, if the other buckets were busy for 2 s. Such a move now goes on, or fails. This
came from reading, and has no test of its own.

**Tidewater's churn test (f6d12c0)** lost half its rounds when its moves were paced. It has 400 again. The pacing stays: it
makes 480 moves certain, where the old test asked for 2.

**The return through a backup (d7fab5b)** had its scenario replaced by a harder one. Both now run. The harder one
failed 2 times of 8, on a real bug. The backup lacked the claims of the buried gateway's heirs, so its next life inherited the same
buckets again, and a drain was refused for stale epochs. A daemon that remembers a burial which the store lacks now empties
the store. Each scenario then passed 8 of 8, and `TestAStoreThatHasForgottenABurialIsRestoredAfresh` pins the fix.

**Chaos's excuse for a client that times out (84c4e95, 45e593b).** The [old rule was wrong](../decisions/chaos.md#clients-that-were-never-reset): it blamed Relay for
packets that the test had destroyed. But the new one took any fault on a node for the loss of its packets. A dead agent would do, or a cut from one
store, though a gate resets without either. And wiping one store of three gave a burial 15 s more. Now each try must meet a node that is dark, or the very link that
is cut, or fall in the promised 15 s of its bucket's owner's death. `TestOnlyAFaultInAPacketsWayExcusesATimeout` has five cases that fail if any fault on the node will do.
The wider allowance remains only for the check of each packet, which is new. No earlier run had needed the excuse, so seed 11's passes had proved nothing about it. One run of
that seed with the strict rule (`--faults 60 --churn 100`, 280,438 handoffs) had six clients time out, and each had lost every try in those ways.

**`TestASYNFloodIsBounded` (2e803b7)** follows a change of behaviour, but had come to count only after a sweep. It now counts the ledger before that too.
The list of what to sweep may hold one sweep's evictions beyond the bound.

**`TestStrangersAreKeptOut` (46a1cef)** gained the stores' peer port, and no longer showed that one member may call another. It does both.

**Cooling's limit** went from 1.2 to 1.25 of the mean before it was first committed. One case needs that, at 1.21: in a fleet of 60 a gateway
sees only its neighbours' mean, as documented. The rest have 1.2 again.

## Sound

| change | why |
|---|---|
| The library's stream test (92bd556) | The old one still passes, but took 46 s on two cores against 1 s. The new one also checks the stream's length. Each caught a lost byte and overwritten output 4 times of 4. Neither caught a Write that overtakes a flush. |
| Publishers off the WAN (11872bb) | The noise was there with nothing moving. An update is now allowed half the path, and the subscribers' path is as it was. |
| `restart_before_commit.txt` (6bf6cab) | The same actions in the same order, without needing a tick. That is stricter. |
| The simulation's `greet` | Without it 21 of 60,000 seeds fail. In both that I traced, one host got a dead connection's SYN in the middle of a cookie handshake, with no move between. The fault is left out of the model, though; its comment about timestamps holds only where there is a socket. |
| Handshake timeouts (b7c809d) | The system changed, and the test did not. But TLS and WebSocket together may now take 30 s, and a drain gives up after 20 s without progress. |
| The TLS benchmark (66519da) | Total time in random order favours neither side. One more run gave 89.8% to 136%, with one case of 18 under 90%. So the 90% target needs a quiet machine to settle. |
| Keepalives in chaos (666d0d2) | Nobody can reset a client that sends nothing. The rule is the same. |
| The spare for a lost target (bfde7ce) | The old test raced its own undrain against a drain that rightly gives up with nowhere to go. The faults, points and checks are the same. |
| The audit's `judgeTurns` (a3d99a0) | It excuses a second taking only right after a new command brought the connection back, and two senders alternating still fail. |
| The clients of the dying drain's test (7ff5a71) | Their gateway loses its power, so a reset is their due. The test is about the command. |
| A tuple reused on the target (df71819) | The TIME_WAIT is still seen before the drain, and must now be gone after it. `TestRestoreOverTimeWait` restores over one. |
| The planted `no-epoch-check` (e46ab44) | It did harm only by luck of the skew, and now always does. No checker changed. |
| `TestPeers` (ce8caca) | A repeated FIN of one case could reach the wrong host in the next, so the queue is emptied between them. No reset is newly excused. The cause is inferred: slowing the queue gave the same message 67 times in five passes, and none after. |
| `TestARememberedVerdictIsPutBack` (f990dad) | The case that it lost has a test of its own, for the new behaviour. |
| Chaos's other excuses (84c4e95) | Each is [narrower than it was](../decisions/chaos.md#narrowing-the-excuses), and has a case on either side. |
| The rotation test (46a1cef) | It adds moves, three stores and a hang-up, and forbids restarts. So it no longer restarts a daemon that has both authorities. |
| `TestOnlyMembersConnect` (46a1cef) | It failed with each side's check of certificates taken out. |
| The simulation's wipes, polls and order of writes (1566fdd, d4432c1, a33a920) | They follow the agent. A new fault changes what every seed does, but no floor was lowered, and two were added. |
| Who inherits, and two transcripts (1566fdd) | The cases that went tested a holder as heir, which is gone. `TestWhoMayHoldStragglers` covers the same fleets. |
| The undrain after a boot (f497222) | The test waits for less, and the command for more. |
| Others: b92c03e, 8898a7a, 3d3e63f, 9c1414a, f6abcf1, acdfaab, 14bd2dc, 055efd8, a4025b1 | They follow a change of behaviour, or tidy up. A drain must still move every connection. |

## The second reading

By reading, against what stood at 35ccfb3, before any of these changes.

| change | verdict |
|---|---|
| Chaos's timeout excuse (b3e4360) | Stricter than its parent in every case. Looser than 35ccfb3, which excused no timeout; the promises allow one whose every try a fault took. It was still wider than they are in two ways, [since narrowed](#the-last-reading). No fault's weight, target or timing changed. |
| The simulation's excuse for a TIME_WAIT (9268f9f) | Sound. It needs a death, both ends closed, and a route on the dead owner. 35ccfb3 excused everything in that owner's buckets. |
| Its excuse for a contested handshake (9268f9f, 5660366) | Narrower than 35ccfb3's, which excused every straggler of a dead owner and its tuple's next connection, and within the known exception of the time. But both revisions widened it after a seed had failed on a real reset (118132, 312746, 283565), and the exception was reworded to fit. That should have been a fix. It [now is](../decisions/heirs.md#one-tuple-on-two-hosts): the excuse and the exception are gone, and so is the failure of seed 928982. |
| `TestStrangersAreKeptOut` (4496874) | Sound. It asks all that 35ccfb3 did, and that the stores' peer port refuses a gateway. |
| `TestASYNFloodIsBounded` (4496874) | Sound. The ledger is held to the same bound at the same moment as then. Only the list of what to sweep is counted later. |
| Cooling's limit (4496874) | Sound, and tighter than its parent; the test is newer than 35ccfb3. The 1.25 is left to one test, in the fleet of 60. |

## The late changes

By reading, and by someone who wrote none of them.

| change | verdict |
|---|---|
| `relay lab scale` (05b6657) | No checker is looser. Two functions are exported, and the keeping of logs has moved. A lab still awaits both services unless it is `--echo-only`, which chaos and the bench do not ask for. |
| The pace's tests (db5d9b6) | The same figures and bounds. But they all use the gentle gait, and a drain with a deadline uses the brisk one. With that put in, the tests of deadlines and of busy hosts passed too. |
| The simulation's roll call of the workers (af2c248) | Sound. Its drain asks what the agent's does, before and after it is marked. Without it seed 1421977 powered a host off under a paused worker that had lost its link. No checker changed, but later draws did. |
| Corked links (129fe71) | No test changed, but the crash points amid a resume and a release reached less, until [6d1582f](#the-last-reading). |

## The last reading

By someone who wrote none of these, nor the code that they test.

| change | verdict |
|---|---|
| Chaos's timeout excuse (b3e4360) | Too wide, and **narrowed** (5793bf1). Only a gateway with a socket in the client's bucket, which the heir could not hear, stretches the 15 s. Only the client's own front excuses a try that ended at one. Nine new cases fail on the old rule. [What is left](#not-settled). |
| `TestAStragglersTupleStaysWithItsHolderUntilTheHeirHasHeard` (8296607) | Sound. It had failed 3 times in 36, while it waited for service. A probe that draws a straggler's freed port rightly waits for the stopped worker; that cause is inferred from two traces. Now the ports are taken first. No check or limit changed, and the SYNs now meet the heir sooner. It passed 2 runs of 2, and failed both with the gate's asking taken out. |
| The simulation (d3b07b2) | Stricter. Two excuses are gone, no floor is lower, and one is new. Its gate asks and clears as `gate.c` does. With the asking taken out, the default 5,000 schedules fail on that floor; a lost connection is [too rare](../decisions/heirs.md#one-tuple-on-two-hosts) to rely on. |
| The audit's `isolated` (2cb38bc), and `removal`, `stragglers` and `worker-crashes` (4ca7957) | A quiet connection can move without a segment, so the kernel is the right witness. But the rule was **too wide**: it excused any later break of a connection that `ss` had shown on the victim, even one that another gateway went on serving. `ss` also shows dormant copies, and in `worker-crashes` it looks before the kill, amid moves. Now no other gateway may have sent for it after the fault (45f8a99). All four rounds passed so, once, with the seed that had failed. That finding 11's three connections were on `gw2` remains likely, and unproved. |
| The audit's stall (4ca7957) | Stricter: 200 ms, where it was a second over the control. The old limit remains if the control misses 200 ms; the audit then says so loudly, but exits 0. Only a paused worker's own connections are left out, as promised. |
| The crash points amid verdicts (6d1582f) | Sound, and they reach more. No check changed, and the shipped hook is empty. It relies on 15 ms for the write, and nothing asserts that some sockets were told and some not. If the middle socket ends a run of 24, all may have been. |
| MPTCP in the tests' namespaces (3d3e63f) | Sound. It supplies what the tests need, inside their own namespaces. No assertion changed, and nothing is skipped. |

## The two narrowings, read again

By someone who wrote neither, nor the audit, nor the code that they test. Each is compared with its parent. The new tests of each pass, and fail with the parent's rule put back.

| change | verdict |
|---|---|
| Chaos's timeout excuse (5793bf1) | **At least as strict.** The orphan's allowance moved from `deadEnds` into its two callers. For the check of each packet it is the same condition as before. For a timeout it is a subset: the holder must still be another gateway, out for the same span, and now also have a socket in the bucket and be silent to the heir. The fronts that can excuse a try are at most two of those that could. One helper of the old cases now has the client cross `front1` first, which the new rule needs; no expected verdict changed. No fault, limit or timing changed. |
| The audit's `ss` excuse (45f8a99) | **At least as strict.** It adds one condition to `wasOn`, which is only ever an excuse. What it takes away cannot come back as "lost in a handoff" of that fault, which has the same condition. No round, limit or old case changed. It is still not exact: a connection that `ss` showed on the victim, even as a dormant copy, is excused if nobody sent it anything but resets after the fault. |

## Not settled

**`TestAStragglersTupleStaysWithItsHolderUntilTheHeirHasHeard`** also failed in three runs together, when an agent took over 20 s to start at a load of 660.

**Chaos's timeout excuse** is as narrow as its record allows (5793bf1), which is not exact:

- The trail sees a packet reach the router, and not which front it was for. So the front is inferred from the client's packets before and after.
  If those crossed two fronts, a fault of either will do. If the router had put it on a third meanwhile, that is a false alarm.
- A holder is a gateway that had any socket in the bucket just after the death, even a TIME_WAIT or a dormant copy. The record does not show whether the heir
  canvassed it, or had its answer before the fault. One that had only an intent, or could not be surveyed, is no excuse.
- An outage runs from before its command until 1 s after its repair.
- The check of each packet keeps both wider allowances. It judges every dead host's client, so those guesses would often be wrong there. It excuses no timeout.

That change and 45f8a99 only take excuses away, as a [second reader](#the-two-narrowings-read-again) confirmed.

**The bench's load (5f744a0, 5a99ab9).** It is still 2 KB/s on average, with bursts, Zipf topics and uneven sizes. But it has a
third of the deliveries that it began with, and the second cut came after two failed drains. Their controls were 185 and 470 ms,
so they could not judge a drain; that is a reason to use a quiet machine, as much as to send less. That cut also went from one
request in 4 updates to one in 5, which the average did not call for. `--rate 2800` is near the second
load, and has since passed once on a quiet machine (`pace.md`). With `--size 1000` too it is the first, which has not been tried again.

**Chaos's seed 13** broke `short-stall` at 215.5 ms, and passed when it was run again with the labs started apart. That is a change
of timing with no fix, so the failure stands. Its later runs are in [chaos.md](../decisions/chaos.md#the-final-campaign).

**The planted `no-fence` (bfde7ce)** now stretches each freeze by 20 ms. That makes the bug easier to see, and no checker is looser.
But chaos may miss a missing fence at real speeds; the simulation and the gate's tests are what guard it.

**The drain across a wiped store** will fail when the host keeps the store off for over about 3 s, since its 4 s include the lab's own
two kills and a boot. Those usually take 0.4 s, but wait for RTNL, which tcx holds through an RCU grace period for each program that any lab attaches or
releases. At a load of 120, with four other labs coming and going, they took 3.9 to 5.3 s. The fleet then needs 1.0 to 1.2 s. The test passed 23
times of 23 at loads of 4 to 45. A boot now takes RTNL once less; having other labs give way (9ed310f) gained nothing, and was taken out. The cure is a power cycle that needs no RTNL.
That would not be all of it: the store's program, like every `relay` command, [waits for RTNL as it starts](../bugs/slow-restarts.md).
