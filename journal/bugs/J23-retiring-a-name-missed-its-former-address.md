# J23: retiring a name missed its former address

Found by a tester, with a script that runs the built programs.

## How it showed

20 of 20 pairs stayed on a retired backend whose name had changed its address.

## The cause

A retirement went by the addresses that the name had at that time.

## The fix

A backend remembers each entry that has stood for it, for as long as it has pairs. A pair's state names its backend as the file listed it, so this holds after a move too. Earlier builds already read a name there, and take the address from the leg.

## The test

`TestRetiringANameFindsThePairsAtItsFormerAddresses`.

## What it cost

A pair that has passed through an earlier build loses its name, and is found only by the name's present addresses.
