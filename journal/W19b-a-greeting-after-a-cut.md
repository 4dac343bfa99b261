# W19b: a client that waits for a greeting can hang after a cut (open)

**How it shows.** A gateway is cut off for 3 s or more, just as a client's last ACK of the handshake is on its way. Its agent or the store is down, and stays down for the minute
that the half-open socket lives. The client, if it waits for the server to speak, is never woken. One that speaks first is not affected.

**Cause.** It is the cost of [W19](W19-repeated-syn-ack.md). Without its agent's proof, the gate cannot tell this client from one that has since connected to a successor.
Both are silent towards it. A repeat wakes the first, and makes two senders for the second.

**Why it is open.** We keep to one sender. To do both, a front would have to tell a gate, with no agent, that a bucket has been steered nowhere else since some time.

**Test.** `TestAClientThatAwaitsAGreetingOutlivesACutWithNoAgent`, in `datapath`, is expected to fail.
