# T35: a drain swamped a slow target, and then gave it up

**Found by:** a model that studied why `TestUpgradingTheKernel` had failed in CI. It failed in three runs of four beside other work, and again in the first run after its guest was cut to one processor.
[T16](T16-a-drain-outlasts-the-linger.md), T23 and [T27](T27-two-starved-harnesses.md) had probably met it, and blamed the host.

**How it showed.** `relay drain gw1` failed after 21 s, with 36 of 76 connections left: "there is nowhere to go (gw2: it is unreachable)". The guest was up all the while. No client was harmed.

## Causes

1. Any round that moved an empty bucket set the drain's patience back to zero, so it kept returning to the shortest deadline. One drain had 415 aborts.
2. A drain that is 6 s late opens at least twelve lanes. Eleven handoffs then reached the target together, and all timed out. It still had to restore and discard each, so every round left it further behind.
3. Once the target missed its probes for 6 s, the drain took that for proof that there was nowhere to go. It waits 35 s for anything else.

## Fix

1. Empty buckets no longer count as progress for the patience.
2. After a round that moved nobody and had an abort, a target gets one handoff at a time, and one more for each that it takes in a row.
3. A drain that has begun waits 35 s for a target that is serving and not down, but does not answer or has no lease. If every other gateway is down or drained, it fails as soon as before.

The first alone was not enough: the run above had it. `TestADrainDoesNotSwampASlowTarget` drains 600 connections to a model of a target that does one thing at a time. All of these have the first and the third:

| the target's time for a handoff | without the second | with it |
|---|---|---|
| 0.3 s | 167 s, 518 aborts | 32 s, 70 aborts |
| 0.7 s | 399 s, 532 aborts | 78 s, 73 aborts |
| 1.2 s | failed after 41 s | 137 s, 76 aborts |

Our first model showed no difference, because its window of receipts never opened and so already allowed only one handoff.

The other tests are `TestEmptyBucketsDoNotMakeADrainForgetThatItsTargetIsSlow` and `TestADrainWaitsForASilentTargetAsLongAsForAnythingElse`.

## Cost

A slow target's clients reach the longer stalls sooner, though the longest is unchanged. A drain whose only target's agent stops fails after about 40 s, and not 9.
A drain with a deadline keeps all its lanes, since three handoffs that time out in turn would cost it three times as long. It can still swamp a slow target.
