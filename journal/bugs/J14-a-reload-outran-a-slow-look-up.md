# J14: a reload was applied before its name had an address

Found by a tester, with a script that runs the built programs.

## How it showed

With a server that ignores IPv6 queries, every new client was reset for 5 s after a reload.

## The cause

The look-up waited 10 s for both families. The reload waited 5 s, and then put an empty pool in place of the working one.

## The fix

One family's addresses wait only 1 s for the other's. A reload that would give a route a name with no address is refused.
At first that also refused a change of `listen` beside a spare name that had never had an address, as another tester found. A name that is in use now passes in any route that has another backend.

## The test

`TestASilentFamilyDoesNotHoldUpTheOther` and `TestAReloadToANameWithNoAddressIsRefused`.

## What it cost

A name must exist before a reload can add it. A reload may take 15 s to be refused.
