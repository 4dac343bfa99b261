# V40: a client that awaits a greeting is not woken after a doubt (open)

**Found by:** a reading of [W19](W19-repeated-syn-ack.md) and [W19b](W19b-a-greeting-after-a-cut.md), which gave it as their cost.

**Cause.** Only a repeated SYN-ACK woke a client whose last ACK was lost. A gateway that may have a successor keeps repeats in, since that client may have connected there.
The next might be two minutes after the doubt, and if that outlasted the half-open socket, none ever left.

**Tried.** The gate keeps the header of each repeat that it stops (`bpf/handshake/prompts.h`). Once it has its agent's proof, and the bucket is back, it sends that as a keepalive.
A client that took the SYN-ACK answers, and is accepted, or reset if the socket has gone.

**Not chosen:** sending the SYN-ACK itself. A client that never got the first would take it, for a socket that may have expired, where its next SYN would have been served.

At first a clone carried the header to that queue. A tester saw those clones in a capture, where they look like repeats that had left.

**Its tests were** `TestAClientThatAwaitsAGreetingIsWokenAsTheDoubtEnds`, `TestAClientWhoseHandshakeExpiredInDoubtIsResetOnceItsBucketIsBack`.

**Cost.** A map of 350 KiB, and one small packet for each repeat that was kept in.

**What it left.** The client waits while the doubt lasts: to let a repeat out then is W19 again, with two senders (`TestAClientThatAwaitsAGreetingIsWokenByAGatewayInDoubt` is expected to fail).
An expired handshake gets no keepalive if its bucket never comes back, or 4,096 later repeats have pushed it out.

**Undone,** since it made a second sender, which is worse than a wait. A tester's recorded check showed a gateway that had returned sending ACKs of stale handshakes,
to 27 clients whom a successor had served and closed. It then reset their TIME_WAITs. No byte was lost in the traces that were read. The code is in commit `a30575d3`.
