# J12: a name with both families was never read again

Found by a tester, with a script that runs the built programs.

## How it showed

An earlier search domain always failed. Once the name's old host stopped, 20 of 20 clients were reset.

## The cause

The first look-up passed over failures. Every later one was strict, and so ended at that domain.

## The fix

A failure in an earlier domain no longer hides the answer of the full name that is in use. See [the decision](../decisions/edge-names.md).

## The test

`TestOnlyAnAnswerChangesANamesAddresses`, in `proxy/edge/names`.

## What it cost

Nothing that we know of.
