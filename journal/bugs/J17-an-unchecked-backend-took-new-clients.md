# J17: a backend took clients before its first check

Found by a tester, with a script that runs the built programs.

## How it showed

A new backend took 1.5 s to answer 503. Having no pairs, it got 50 of 50 clients meanwhile.

## The cause

The zero verdict is "up", and the choice did not ask whether there had been a check.

## The fix

An unchecked backend ranks below the others that are up. See [the decision](../decisions/edge-reloads.md).

## The test

`TestANewBackendWaitsForItsFirstCheck` and `TestReplacingEveryOtherBackendSendsNoClientToTheBackup`.

## What it cost

A new listener with several backends opens after their first checks: about 100 ms later, and 300 ms at most. If a reload replaces every backend but a backup, the new ones get clients before their first check, since nothing is known to be down.
