# Two faults that the edge passed on wrongly

**Found by:** a tester of the edge, before its release.

**A short cut reset new clients.** A gateway was cut off for 7 s. Of 54 clients in their backend's TLS handshake, 15 were reset, with bytes acknowledged. Each backend had one try, of 5 s.
A round in which any backend was silent is now repeated, for 90 s. Nothing has been read from the client by then, so nothing comes twice. `TestAClientOutlastsASilenceInItsBackendsHandshake`.
The cost: a client whose backends have all vanished waits that long for its reset. A longer cut, under a longer grace period, still resets it.

**A cut stream looked whole.** A TLS backend was killed, and its client got `close_notify`. `relaytls` gives `io.EOF` for that and for a bare FIN, as `crypto/tls` does.
The edge now asks which it was, and passes a bare FIN on bare. `TestAFINThatCutsTLSShortIsPassedOnBare`. The cost: a strict client now sees that a careless backend omits the alert.
