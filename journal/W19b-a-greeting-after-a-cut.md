# W19b: a client that waits for a greeting can hang after a cut (partly open)

**How it showed.** A gateway is cut off for 3 s or more, just as a client's last ACK of the handshake is on its way. Its agent or the store is down, and stays down for as long as
the half-open socket lives. The client, if it waits for the server to speak, was never woken. One that speaks first is not affected.

**Cause.** It is the cost of [W19](W19-repeated-syn-ack.md). Without its agent's proof, the gate could not tell this client from one that has since connected to a successor.
Both are silent towards it. A repeat wakes the first, and makes two senders for the second.

**Fix.** Each heartbeat carries a digest of the claims by which its front steers to that gateway. If no digest has differed since the SYN, there is no successor, and repeats go
out from half a second after the cut (`kept_its_buckets`). That covers any cut while the store is down, and any that is too short for a successor.

**Tests.** `TestAClientThatAwaitsAGreetingOutlivesACutWithNoAgent`; the case "back from a freeze, with a successor" holds it from going too far.

**Cost.** A front's daemon reads its steering four times a second. A gateway that only a stale front can reach takes that front's word, and may repeat a SYN-ACK that it should not.

**Still open.** The gateway has a successor, and its agent or the store stays down for the 247 s. Only the successor knows whether the client is its own, and the gate has no way
to ask. Sending each repeat round by a front to the bucket's owner would do it, and has not been tried. `TestAClientThatAwaitsAGreetingOutlivesASuccessionWithNoAgent` is expected to fail.

**Why W19's fix stays.** W19 made two senders after one fault, an ordinary freeze. This takes a long cut, a lost ACK, a server that speaks first and a second, lasting failure, and loses no byte.
