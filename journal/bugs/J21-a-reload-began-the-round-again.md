# J21: a reload began the round again

Found by a tester, with a script that runs the built programs.

## How it showed

With a reload after every second client, two of four backends got all 40.

## The cause

Each reload made new members, with no credit.

## The fix

Members outlive a reload. See [the decision](../decisions/edge-reloads.md).

## The test

`TestReloadingTheSameSettingsChangesNothing`, which compares a pool that is reloaded after every event with one that never is.

## What it cost

Nothing.
