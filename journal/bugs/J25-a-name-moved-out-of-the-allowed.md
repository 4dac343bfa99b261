# J25: a name moved to an address that is not allowed

Found by a tester, with a script that runs the built programs.

## How it showed

20 of 20 new clients were reset, and no backend was called down.

## The cause

The agent was asked only at a start or a reload, and a check needs no permission.

## The fix

The edge asks about all its backends every 2 s, in one question. A forbidden one is tried last, fails its checks, and does not count as reached. That also covers a list that shrinks.

## The test

`TestABackendInUseIsFoundToBeForbidden` and `TestAForbiddenBackendIsDownAndNotReached`.

## What it cost

One short link to the agent every 2 s for each process.
