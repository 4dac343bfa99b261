# J13: one refused query dropped a family's addresses

Found by a tester, with a script that runs the built programs.

## How it showed

The server answered REFUSED for IPv4 alone. With no IPv6 route, 20 of 20 clients were reset.

## The cause

Go's `StrictErrors` covers timeouts and SERVFAIL, and not REFUSED.

## The fix

Each family is asked for by itself, and only its own answer changes its addresses. See [the decision](../decisions/edge-names.md).

## The test

`TestOnlyAnAnswerChangesANamesAddresses`, in `proxy/edge/names`.

## What it cost

Nothing that we know of.
