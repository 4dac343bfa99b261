# G26: a client that outlasted a log was given a gap

**Found by:** a tester of the proxy.

**How it showed.** A client heard 60 messages and left its channel. The log came back older. The client joined two channels, and then rejoined one as it left the other. It missed the next 60 messages.

**Cause.** The number of the last message that it was sent only rose, and a rejoined channel goes on from there.

**Fix.** That number is forgotten when a client with no channel subscribes. One that has a channel never outlasts a log.

**Test.** `TestAClientThatOutlastsALogCarriesNoNumberOfIt`.
