# J20: reloads hurried a retirement

Found by a tester, with a script that runs the built programs.

## How it showed

At `retire: 2/m`, ten reloads reset 11 pairs in 10 s.

## The cause

Each reload made a new limiter, which began full.

## The fix

A retirement goes on for as long as some listener has that address at that rate. See [the decision](../decisions/edge-reloads.md).

## The test

`TestReloadsDoNotHurryARetirement`.

## What it cost

Nothing.
