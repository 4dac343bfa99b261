# J16: a healthy gRPC backend was marked down

Found by a tester, with a script that runs the built programs.

## How it showed

grpc-go closes a connection that has not settled on `h2`. Its checks failed, and 10 of 10 new clients went to the backup.

## The cause

A leg offered the client's protocol, and a check offered none.

## The fix

Both get their TLS settings from one function, and a check offers the listener's `alpn`. `check-http` had the same fault, so it speaks HTTP/2 where clients cannot use HTTP/1.1.

## The test

`TestALoneBackendsTLSIsCheckedWithTheClientsProtocols` and `TestACheckSpeaksTheProtocolOfTheClients`.

## What it cost

A backend that refuses every protocol in `alpn` is now down, though it might serve a client that offers none.
