# W19: the losing half-open socket repeated its SYN-ACK

**Found by:** the review of 10ca791, which reproduced a partly known issue.

**How it showed.** A gateway's SYN-ACKs were lost as it became unheard, so its clients connected to the successor. It went on sending SYN-ACKs for those connections,
through a one-way cut or after a freeze. A client that took such a repeat left the successor as the loser, which did the same.

**Cause.** The gate let out every SYN-ACK, lease or no lease. In a one-way cut it has a lease anyway.

**Fix.** The gate notes each SYN that it delivers, and so tells an answer from a repeat (`bpf/half_open.h`). It keeps a repeat in if it may have been unheard since that SYN, until
its agent has proof that the bucket is its alone. A front's heartbeat now says when the answers are not arriving, with a value that an older gate takes as it always did.
A successor keeps a repeat in once the client has sent anything that did not finish the handshake.

We chose against letting out only answers, or only repeats with the agent's proof. A repeat is all that wakes a client whose last ACK was lost and that waits for a greeting,
and such clients would then hang whenever an agent or the store is down.

**Test.** `TestASynAckIsRepeatedUnlessAnotherGatewayMayHaveTheConnection`, in `datapath`. Four of its cases fail without the fix, and three hold it from going too far.

**Cost.** Two new pinned maps, of 1 MiB. Such a waiting client is delayed to the first repeat after the doubt has ended, and hangs if its half-open socket has expired by then.

**What is left.** A SYN-ACK that is already in a queue still leaves late; see [promises](../../docs/reference/promises.md#known-exceptions).

**Review.** A second engineer found two new hangs, both of a client that waits for a greeting, and fixed them.
A successor took any ACK that left its socket half-open for the holder's, but a listener that is full, or defers, drops a good one too. The gate now compares
the number (`TestASuccessorAsksAgainForAnACKThatItsListenerDropped`). And with the fronts' daemons stopped, an idle gateway's lease lapses between repeats, so it kept them in.
It now lets them out if no heartbeat has come since well before the SYN (the case "with no daemon at all"). The rest of that cost was [W19b](W19b-a-greeting-after-a-cut.md).
