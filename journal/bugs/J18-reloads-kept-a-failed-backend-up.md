# J18: reloads kept a failed backend up

Found by a tester, with a script that runs the built programs.

## How it showed

With a reload between each two checks, a backend was still up after 6 failures, and got 10 of 20 clients.

## The cause

The first failure was kept in a variable of the goroutine that each reload replaced.

## The fix

A member and its checks outlive a reload. The checks that tell the agent whether any backend is reached, and the clock of idleness, were also begun again at each reload, and no longer are. See [the decision](../decisions/edge-reloads.md).

## The test

`TestAReloadBetweenTwoFailedChecksSavesNoBackend`.

## What it cost

A reload no longer brings a check forward, unless it changes how backends are checked.
