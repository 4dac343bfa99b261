# R16: a roll passed gateways that distrusted their only backend

Found by a tester, with a script that runs the built programs.

## How it showed

A roll's hook installed the wrong `backend-ca` on 3 of 3 hosts. The roll exited 0, and 30 of 30 clients were reset.

## The cause

A lone backend was only knocked at, since no verdict could change a client's choice. But the verdict also decides whether the gateway can serve the port.

## The fix

A lone backend with `backend-tls` is checked in full. No TLS backend counts as reached before a handshake with it has passed.

## The test

`TestALoneBackendsTLSIsCheckedWithTheClientsProtocols`.

## What it cost

Such a backend now sees one handshake from each process in each `check-interval`.
