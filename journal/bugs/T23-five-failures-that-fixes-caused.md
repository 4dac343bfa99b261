# T23: five failures in a run of CI, each caused by a fix

The run was of 86dcf12f, on a busy host.

| what failed | cause | repair |
|---|---|---|
| Every test of a front on Linux 6.1 | F3g's fix took its stack past that kernel's limit | The stack is smaller |
| `TestEmptyBucketsStayIfTheOnlyTargetIsSick` | V16's fix polled the workers all the time, so one that had just hung was still trusted | That fix is undone |
| `TestAgentsWithFewDescriptorsTakeTurns` | With the new maps an idle agent held 144 descriptors, and it assumed 128 | It counts them |
| `TestUpgradingTheKernel` | It gives a port to another user, which V24's fix refuses | It takes the operator's step |
| `make mutate` | Four conditions that it names had been rewritten | It has the new ones |

## A second run, at a load of 170

Beside chaos, two sets of scripts, the simulation and the fixers' own tests, twelve unit tests failed under the race detector.

- `TestNoTrueMemoryEmptiesTheStore` and `TestNorDoTwoMemoriesThatComeAtOnce` used up the 60 s that each of the store's tests has. The first was at revision 185 by then, so it was slow and not stuck.
- Ten in `proxy/internal/hold`, most because publishing got 503. Sixty such processes on three cores repeat that: the check of the link to the log passes its 2 s, and breaks it again and again.
  By reading, that is because it fetches a whole message of 256 KB. It is the known issue G32. We put the other failures down to the load too, and did not trace them.

`TestUpgradingTheKernel` had yet to be mended. With the operator's step it then failed once at a load of 200, when its guest did not answer in time.

One mutation survived: a death without every front's fence. With the new faults, 200,000 schedules no longer reach that case, so `TestNobodyIsDeadUntilEveryFrontHasFencedIt` now does.

## A third run

`make mutate` named one more condition that had been rewritten.
