# X31: a short deadline beside a dead front

**Found by:** a reviewer of [the restored tests](../reviews/restored-tests.md).

**How it showed.** A front was killed 2 s into `drain --within 4s`. Of five such drains, three exited 0 after about 5 s, and two exited 1 after about 4.9.

**Cause.** The others report a dead front after 1.75 s, and the gateway then pings it for 1 s (`confirmSilence`). The deadline did not stop that second.

**Fix.** It does now, and so it does the barrier's pauses. The drain exits 1 at its deadline, names the front, and says to run it again.

**Cost.** Drains that would have succeeded up to a second late now fail on time.

**Why they cannot all succeed.** A front that died a moment ago looks like one that is stale and will send a packet next. To tell them apart takes some time T, and a front can always die
less than T before the deadline. Exit 0 would then be a guess. Listening during the handoffs would not do either: the sign of a stale front is that packets are still forwarded, and until the end all fronts cause that.

**Test.** `TestADrainKeepsItsDeadlineBesideADeadFront` used to demand exit 0 within 1 s of the front's death, which the rule for a safe drain forbids. It now gives an empty gateway 0.9 s,
and fails if the drain listens for its whole second. Without the fix that exited 0 after 1.04 s.

**Review.** The deadline still waited for a write of the mark that had been sent, for 2 s or more if the store was slow. It no longer does (`TestADeadlineDoesNotWaitForAMarkThatIsOnItsWay`).
**Cost:** that write may land after the drain has failed, as one that times out always could. A cancel still waits for it.

The replaced test is sound: `--within 1s` cannot hold a second's listening. Healthy drains never listen, so the fix cannot fail them. We ran these with 1,000 connections, at a load of 140 on 32 cores:

| `--within` | healthy | beside a front that was long dead |
|---|---|---|
| 2s | six, in 1.23 to 1.27 s | exit 1, after 2.05 s |
| 3s | | 2.8 s |
| 5s | four, in 2.9 s | 3.9 s |
| 10s | three, in 5.6 to 5.7 s | 6.7 s |
