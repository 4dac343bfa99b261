# Tests that were changed after they failed

A fault test may not be loosened. One that is wrong is replaced by one as strict, and someone who did not write the change
checks it. These are the verdicts, from runs on a busy machine.

## Weaker than they needed to be, and now mended

**A reset after both FINs (c09ad47).** Some excuse is needed: without one, six passes of the move tests failed three times.
But this one covered every such reset, and hid the nudge in LAST_ACK. Now an end is excused one reset for each repeat of its
FIN, and no more than its own kernel retransmitted. `TestOverdueLastFINIsNotResent` forces the race: with the bug put back it
failed 9 times of 9. Without the bug, 6,075 cases on four crowded cores passed.

**A drain across a wiped store.** Going from `--within 4s` to 12 s, with a second try, was a loosening. The test was not wrong.
It has 4 s and one try again, and passed 12 of 12. The first failure did not recur; 0a394ba and 91cab87 have since mended two ways
in which a drain gave up on a store. The deadline does include the restart of the lab's store.

**Renewal by traffic (b6797ce).** The old test was wrong, and still fails. It ended the lease in the middle of an echo, when
the client may have nothing more to send, and only arriving packets renew. But its replacement no longer showed that traffic
revives a lapsed lease. `TestTrafficAloneRevivesALapsedLease` does. Both fail if the gate does not prod on traffic.

**The simulation's `noteSent`.** It is needed: 12 of 60,000 seeds fail without it. But a tuple stayed marked for good, so any
later handshake of that tuple on a holder was excused. Now the holder's route must be older than the connection. Seeds 1 to
400,000 pass. The reset that remains is real, and needs a death and a tuple reused at once.

**`relay move` of more than there are (e627932).** That is a fair change of behaviour, and the new assertion is exact. But it also
let a move succeed far short of its count, if the other buckets were busy for 2 s. Such a move now goes on, or fails. This
came from reading, and has no test of its own.

**Tidewater's churn test (f6d12c0)** lost half its rounds when its moves were paced. It has 400 again. The pacing stays: it
makes 480 moves certain, where the old test asked for 2.

**The return through a backup (d7fab5b)** had its scenario replaced by a harder one. Both now run. The harder one
failed 2 times of 8, on a real bug. The backup lacked the claims of the buried gateway's heirs, so its next life inherited the same
buckets again, and a drain was refused for stale epochs. A daemon that remembers a burial which the store lacks now empties
the store. Each scenario then passed 8 of 8, and `TestAStoreThatHasForgottenABurialIsRestoredAfresh` pins the fix.
`TestARememberedVerdictIsPutBack` now covers the dying only; that change is mine, and nobody else has checked it.

**Chaos's `inDoubt` (a821768), and any reset after a FIN (8f411d6).** Both excuses are now [as narrow as the promises](chaos.md#narrowing-the-excuses).
With them, [the rule for a client that times out](chaos.md#clients-that-were-never-reset) was replaced. It excuses one whose every try was lost to a
fault, and newly holds each packet to 15 s. Nobody else has checked these yet.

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
| Others: f6abcf1, acdfaab, 14bd2dc, 055efd8, a4025b1 | They follow a change of behaviour, or tidy up. A drain must still move every connection. |

## Not settled

**The bench's load (5f744a0, 5a99ab9).** It is still 2 KB/s on average, with bursts, Zipf topics and uneven sizes. But it has a
third of the deliveries that it began with, and the second cut came after two failed drains. Their controls were 185 and 470 ms,
so they could not judge a drain; that is a reason to use a quiet machine, as much as to send less. That cut also went from one
request in 4 updates to one in 5, which the average did not call for. `--rate 2800` is near the second
load, and has since passed once on a quiet machine (`pace.md`). With `--size 1000` too it is the first, which has not been tried again.

**Chaos's seed 13** broke `short-stall` at 215.5 ms, and passed when it was run again with the labs started apart. That is a change
of timing with no fix, so the failure stands.

**The planted `no-fence` (bfde7ce)** now stretches each freeze by 20 ms. That makes the bug easier to see, and no checker is looser.
But chaos may miss a missing fence at real speeds; the simulation and the gate's tests are what guard it.

## Made while steadying the suite

These have yet to be checked by someone who did not write them.

**A tuple reused on the target (df71819).** It waited for a TIME_WAIT that a commit now ends on purpose (024a14a). It still
requires the TIME_WAIT before the drain, and now that it is gone after. So no lab test restores over a TIME_WAIT any more;
`TestRestoreOverTimeWait` does, on real sockets.

**The planted `no-epoch-check`.** It did harm only if the random skew put a stale claim last, for a bucket with a client, and in one
run of four none was. That front now gets each gateway's first claims again after every update, which an epoch check would ignore.
The test, its flags and the checkers are as they were.

**A drain across a wiped store, again.** It failed once more, and the log shows why: the lab had the store running again 4.5 s after
the drain began, and the drain had 4. Giving up was right, so the test was timing the lab. The deadline was there to stretch the
drain, so that the wipe would fall inside it. Now the source is held at its first commit until the store is dead, which makes that
certain. There is still one try, and the same checks after it. What is lost is the bound of 4 s: the drain has its usual 20 s without
progress. `TestDaemonsRestartWhileTheStoreIsDown` raced against the same paced drain, though it had not yet lost, and is held in the same way.

## Checked later, by a third reader

| change | verdict |
|---|---|
| The audit's `judgeTurns` (a3d99a0) | Sound. It excuses a second taking only right after a new command brought the connection back, and two senders alternating still fail. |
| The clients of the dying drain's test (7ff5a71) | Sound. Their gateway loses its power, so a reset is their due. The test is about the command. |
| The reused tuple (df71819) | Sound. The TIME_WAIT is still seen before the drain, and must now be gone after it. |
| The drain across a wiped store (658d4af) | The old test was wrong: the lab's own restart of the store could use up the deadline. The new one places the fault exactly, and still allows one try. It is **weaker in one way**: nothing bounds the drain's time but its own timeouts. |
| The planted `no-epoch-check` (e46ab44), and `TestPeers` (ce8caca) | Sound. No checker changed, and nothing more is excused. |
| `TestARememberedVerdictIsPutBack` (f990dad) | Sound. The case that it lost has a test of its own, for the new behaviour. |

**`TestPeers` saw a reset after both FINs.** Its cases share a network, and each begins by steering it back to the source. A repeat of
the last client's FIN could still be in the TUN's queue, and then reached a host that had no TIME_WAIT. With the queue's reader slowed on
purpose, that same message came 67 times in five passes. Now the queue is emptied before the steering changes, and it came in none. No reset is newly
excused. The one real failure left no trace, so this cause is inferred.

## The drain across a wiped store has its bound again

658d4af is undone: both of its tests are as they were, with `--within 4s` and one try.

**Why it missed.** The lab's two kills and one boot usually take 0.4 s. They wait several times for RTNL, the kernel's one lock on links, and
sampled stacks show who holds it: tcx, through an RCU grace period for each program that any lab attaches or releases. With five labs
coming and going, single waits took 0.7 s. At a load of 120, with four such labs, the three faults took 3.9 to 5.3 s from the command line, so the store was
off for the whole deadline. That matches the first failure's 4.5 s, whose log is gone. The fleet then needs 1.0 to 1.2 s to restore the store and end the drain:
it met the bound with the store back at 2.6 s, and missed it at 3.3 s.

**What changed.** A boot no longer takes RTNL to remove a link that is already gone, a wait that once took 0.6 s. We also had other labs give
way while a node's power was cycled (9ed310f). That showed no gain, on a host where not every lab took part, and we took it out.

**So this is not fixed.** The test passed 23 times of 23 at loads of 4 to 45, and will fail when the host keeps the store off for over
about 3 s. The cure is a power cycle that needs no RTNL, such as a spare namespace that is plugged in beforehand.

**Other tests.** `TestCertificatesAreRotatedOnALiveFleet` was replaced by one with no restarts, three stores and moves. `TestStrangersAreKeptOut`
now knocks with each node's own certificate, and also requires that the stores' peer port refuses a gateway's. Nobody else has checked these.
