# T50: a slow target never got a vote through

**Found by:** CI, in `TestUpgradingTheKernel`, on a machine that took 1.6 times as long as ours. [T35](T35-a-drain-swamped-a-slow-target.md) had mended only a part.

**How it showed.** `relay drain gw1`, to an emulated guest with one processor, moved 44 of 76 connections and failed: "nothing has moved for 35s: 32 buckets remain (... the target did not vote in time)". No client was harmed.

We held QEMU to a share of one core, with busy loops beside it, and traced each event of both agents. At a third of a core the first try failed with the same words, and the same 32 left.

## Where the guest's time goes

Sixty clients each wait for an echo and then up to 100 ms. That fills 91% of the guest at full speed: 66% in the two workers and 13 to 15% in the agent. So at any lower speed it is saturated as soon as half of them have arrived.
One handoff of 16 ordinary connections then looked like this, at a third of a core:

| step | s after the source sent its Prepare |
|---|--:|
| the target's loop has the Prepare | 0.3 |
| the sockets are restored | 1.9 |
| the source gives up: 1.6 s at its most patient, and the 1.0 s that the target had asked for | 2.6 |
| the target refuses all 16, and in the same millisecond reads its worker's answers for all 16 | 4.1 |

The next handoff had to wait while those were discarded. Nothing that was half closed, overdue or large had a part in it: they were simply the last two handoffs.

## Causes

1. **The agent had only a fair share of a processor that its workers filled.** That is just when a gateway is moved from, and clients stay frozen while the agent waits its turn.
2. **The time that a slow target earns did not match its deadline.** The deadline runs from the Prepare, but what it earned ran from the end of its restore. If the restore took longer than the adoption, no attempt could ever be in time.
3. It earned nothing if the source gave up before the vote, or if its worker answered after 2 s. So the slower it was, the less it got.
4. It earned just what it had taken, which the next attempt on a busy host exceeds about as often as not.
5. By reading: an offer that was answered late did not make a drain more patient, so a target that always needs over 0.5 s got nothing.

## Fix

1. The agent's unit has `CPUWeight=1000`.
2. A target earns twice the time from the Prepare to its worker's answer, whoever gave up first. One late answer still earns 2 s at most, since its worker may only have been paused. Each further one can double that, up to 8 s.
3. A round in which offers timed out and nobody moved doubles the deadlines, as one with aborts does.

No message has changed. A source of the last release still grants at most 2 s.

| a drain of 72 or 76, with the guest at a third of a core | from the guest, s | to the guest, s |
|---|---|---|
| before | not reached | failed |
| the second fix alone | 113, 82, 83 | 87; and one failed after 69 (see below) |
| and `nice -10` for the agent | 123 | not reached |
| the first and the second | 9, 11, 8 | 10, 12, 13 |

**Tests.** `TestATargetThatIsSlowButAnswersEarnsTheTimeToVote`, `TestAWorkerThatWasPausedEarnsLittleTime`, `TestASourceWaitsAsLongAsItsTargetAsksButNoLongerThanAnyMayAsk` and `TestADrainWaitsLongerForATargetThatAnswersOffersLate` each fail without the fix.
The guests run the package's own unit, and only a squeezed one shows its weight.

## Found on the way

- **A favoured guest did not come first.** Linux shares a core out by session, so QEMU's niceness counted only against the test's own clients, and not against the lab's daemons or a compiler. QEMU now has a session of its own, with that niceness.
  In a run of CI the test's four cores are locked against every other stage's tests, by reading. Compilers are not confined.
- **A starved worker with no agent warned at every try,** and tried again after 5 ms. It took any attempt of over 200 ms for a link that had lasted, even a refusal. The test is `TestASlowRefusalIsNoLinkThatLasted`.
- **`TestTenThousandMoves` ran two cases in one guest,** and at about a quarter of a core that outlasted the ten minutes which end a hung test. Each case is now a test, and took 113 to 169 s at a third of a core.

## Every test of the guests, squeezed

| test | the guest's share of a core | result |
|---|---|---|
| `TestUpgradingTheKernel`, before | a half | passed in 664 s |
| its drains alone, before | a third | failed as in CI |
| with the fix, before the guest had its own session | a third, less what compilers took | both runs failed in their last minute: the doctor, and the probe below |
| with all of the above | a third | passed three times of three, with the doctor run 16 times in the last two |
| with a weight for the doctor too | a third | passed once, and failed once in the doctor; it failed so at full speed too |
| | a fifth | failed at its tenth drain, by the probe below |
| `TestUpkeepUnderSystemd`, `TestPairsMoveToAndFromTheOldestKernel` and the four short ones | a third | each passed, once |
| `TestSuites`, both kernels | about 0.28 | all passed but the ten thousand moves, and the one test after them in each guest that was powered off for it |

## What failed

- **`Nice=`** does nothing. Debian's kernels share a processor out by session first, and each service has its own.
- **Sparing the emulator.** The guest's profile is flat: the largest item is telling the network card of a packet, at 13%. Its clock is the TSC, and its eBPF is compiled.
  `highres=off` left it 92% busy. So did turning off memory cgroups, PSI, auditing, AppArmor, hardened copies and random stack offsets all together.
- **A weight for `relay doctor` too.** Beside compilers it once failed in the guest, since its own handshakes used up a peer's 3 s. With the agent's weight it failed twice in six, since it kept a worker from answering for 0.5 s. So the test is as it was.
- **Smaller handoffs** were not built. In the saturated guest even one with no connection took 0.1 to 1.2 s, so more of them would have taken longer.

## Cost

A target that has been late within the last minute, and then stops before it votes, keeps a second attempt's or a follow-up's clients frozen for twice as long as before. After three ever later answers that can be 9.6 s, where the most was 3.6.
A first attempt's deadline is unchanged. On a full processor the agent now takes time from the workers while it moves connections, and the weight turns on systemd's sharing of processors among that host's services.

## What is left

**T50b.** An agent that cannot answer a probe in 2 s is still unreachable to a drain, which gives up after 35 s of that. It happened three times: without the weight, beside compilers, and at a fifth of a core with only 8 connections in the guest. Each time the agent kept losing the store too.
The likely cause is that its chores do not slow down with it. They take 13 to 15% of the guest at full speed, and so most of it at a fifth. Each missed probe then adds a TLS handshake, since the source dials afresh.
We suspected those handshakes alone. But in two profiles at a sixth and a seventh of a core, with a pause of 3.5 s, the agent had up to 90% of the guest and cryptography at most 18%. The rest was spread over netlink, its memo, the store and Go's runtime. Neither caught the failure itself, and at a seventh that drain finished, in 83 s.
An agent that runs outside its unit, as on Kubernetes, has whatever weight it is given there.
