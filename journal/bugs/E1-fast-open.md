# E1: with Fast Open, two gateways served one request

**Found by:** a tester of 63ae1b46.

**How it showed.** A gateway could receive but not send. Its application read the requests in its clients' SYNs. The clients repeated them, and a successor's application read them too.

**Cause.** Two gateways may answer one SYN, and the client's ACK decides between them. Fast Open delivers bytes before that.

**Fix.** The agent switches it off on a listener as its worker links. The kernel then ignores those bytes, and the client sends them again with its ACK.
The gate could have dropped such SYNs, but a client with a cookie would lose a second. To hide the option would not stop a server that asks for no cookie.

That left a listener before its first link, and a server on an open port. So the gate also shortens every SYN to its header, which costs its client no more.

**Tests.** `TestNoWorkerTakesTheBytesInASYN`, `TestNoListenerIsGivenTheBytesInASYN`.

**Cost.** The round trip that Fast Open saves.
