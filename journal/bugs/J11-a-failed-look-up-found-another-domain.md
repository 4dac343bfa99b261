# J11: a failed look-up found another domain's host

Found by a tester, with a script that runs the built programs.

## How it showed

The zone of `db.prod.test` answered SERVFAIL, and 10 of 10 new clients of `db` reached `db.test`.

## The cause

Package net goes on to the next search domain after a failure, and does not say which one answered.

## The fix

The edge makes the search itself, and never goes past the full name that has answered. See [the decision](../decisions/edge-names.md).

## The test

`TestOnlyAnAnswerChangesANamesAddresses`, in `proxy/edge/names`.

## What it cost

A name that really moves to a later search domain is followed only after a restart, or once the file gives its full name.
