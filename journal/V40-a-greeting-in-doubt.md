# V40: a client that awaits a greeting waits while its gateway is in doubt (open)

**Found by:** a reading of [W19](W19-repeated-syn-ack.md) and [W19b](W19b-a-greeting-after-a-cut.md), which gave it as their cost.

**Cause.** Only a repeated SYN-ACK wakes a client whose last ACK was lost. A gateway that may have a successor keeps repeats in, since that client may have connected there. If the doubt outlasts the half-open socket, none ever leaves.

**No further fix was built.** To let repeats out is W19 again, with two senders. To repeat one as the doubt ends would shorten the wait, but not help a socket that has expired.

**Test,** which is expected to fail: `TestAClientThatAwaitsAGreetingIsWokenByAGatewayInDoubt`.

**Left to try,** says a tester: that repeat as the doubt ends.
