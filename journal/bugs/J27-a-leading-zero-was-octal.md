# J27: a limit with a leading zero was octal

Found by a tester, with a script that runs the built programs.

## How it showed

`max-connections: "0500"` was 320.

## The cause

Package flag guesses the base.

## The fix

The whole numbers of `relay-edge` and `relay-proxy` ignore leading zeros.

## The test

`TestALimitWithALeadingZeroIsDecimal`.

## What it cost

Nothing, unless somebody meant octal.
