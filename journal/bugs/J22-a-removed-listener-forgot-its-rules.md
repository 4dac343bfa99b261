# J22: a removed listener forgot its idle timeout and its routes

Found by a tester, with a script that runs the built programs.

## How it showed

With `idle-timeout: 5s`, all 10 pairs of a removed listener still worked after 30 s. Another tester read that its HTTP pairs would get 503.

## The cause

A removed listener was given an empty route, for its pairs as well as for new clients.

## The fix

New clients still meet an empty route. Pairs go by the last one: its timeout, its rules and its retirements.

## The test

`TestAnIdlePairEndsThoughItsListenerIsRemovedAndReloadsGoOn` and `TestARemovedListenersPairsKeepTheirRules`.

## What it cost

A removed listener's names are looked up, and its backends keep their metrics, until the process stops. They are not checked.
