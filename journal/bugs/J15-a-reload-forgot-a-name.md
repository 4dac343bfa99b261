# J15: a reload forgot a name while DNS was down

Found by a tester, with a script that runs the built programs.

## How it showed

A reload changed a named backend's port during an outage of DNS, and 10 of 10 new clients were reset.

## The cause

Addresses were kept by listener, name and port.

## The fix

The process has one book of names, by host alone. See [the decision](../decisions/edge-reloads.md).

## The test

`TestANameKeepsItsAddressesForAnotherPortOrPoolWhileDNSFails`.

## What it cost

Nothing. A name that several listeners use is now looked up once.
