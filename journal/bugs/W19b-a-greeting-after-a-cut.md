# W19b: a client that waits for a greeting can hang after a cut

**Found by:** the author of W19's fix, who gave it as a cost.

**How it showed.** A gateway is cut off for 3 s or more, just as a client's last ACK of the handshake is on its way. Its agent or the store is down, and stays down for as long as
the half-open socket lives. The client, if it waits for the server to speak, was never woken. One that speaks first is not affected.

**Cause.** It is the cost of [W19](W19-repeated-syn-ack.md). Without its agent's proof, the gate could not tell this client from one that has since connected to a successor.
Both are silent towards it. A repeat wakes the first, and makes two senders for the second.

**Fix.** Each heartbeat carries a digest of the claims by which its front steers to that gateway. If no digest has differed since the SYN, there is no successor, and repeats go
out from half a second after the cut (`kept_its_buckets`). That covers any cut while the store is down, and any that is too short for a successor.

With a successor, only that knows whether the client is its own. So the repeat goes round (`bpf/detour.h`): to a front, which sends it to the bucket's owner, which passes it
back unless it has a socket, a route or a SYN for that tuple. The repeat itself travels, since an answer that was kept for the next one would be stale by then.

**Tests.** `TestAClientThatAwaitsAGreetingOutlivesACutWithNoAgent` and its neighbours. `TestASuccessorPassesBackNoRepeatForAClientOfItsOwn`, and the case
"back from a freeze, with a successor", hold it from going too far.

**Cost.** Two new signals. A front's daemon reads its steering four times a second. The client still waits for the next repeat after the cut, which may be two minutes after a long one.
A gateway that only a stale front can reach takes that front's word, and may repeat a SYN-ACK that it should not.

**Review.** The test had come to accept any later repeat. It now wants the first one after the fronts' turns, and fails without the digest. Checks of the wire with stale fronts and one-way cuts
found no second sender. Reading 2^20 buckets takes a front 12 ms, or 5% of a core.
