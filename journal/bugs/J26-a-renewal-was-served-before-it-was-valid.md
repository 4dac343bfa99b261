# J26: a renewal was served before it was valid

Found by a tester, with a script that runs the built programs.

## How it showed

The file of `cert` was replaced by one that was valid from the next day. 10 of 10 clients refused it, and nothing was logged.

## The cause

Dates were checked only at a start or a reload.

## The fix

A certificate that is not valid does not replace one that is. It is logged, and is taken once it becomes valid or the last one ceases to be. A reload keeps to that.
At first a reload did so for only the last of the listeners that shared a file, as another tester found.

## The test

`TestARenewalWaitsUntilItIsValidThoughThereIsAReload`.

## What it cost

Files of authorities are still taken at once, whatever their dates, since keeping the last would keep trust that the operator has withdrawn.
