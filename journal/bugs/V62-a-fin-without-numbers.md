# V62: a repeated FIN whose numbers were missing got no answer

**Found by:** a reading of [K21](K21-a-reset-after-both-fins.md), which admitted it.

**Cause.** The gate keeps the last numbers of 65,536 closing connections, until the agent reads them. Without them the next owner cannot tell this FIN from another connection's, and to acknowledge that would confirm bytes that nobody read.

**Fix** (`Gate.AskLastAck`). An agent that finds no numbers sends the TIME_WAIT a bare ACK over loopback. The gate notes the answer and keeps it in.
That happens when the agent first sees the TIME_WAIT, so seldom in a freeze.

**Test.** `TestATimeWaitWhoseNumbersWerePushedOutAcknowledgesItsClientsFIN`. It replaces one that gave the next owner no numbers at all, which no safe owner could pass.

**Cost.** One lookup for each bare segment that no connection sent. The question fails if its number falls in the TIME_WAIT's window: once in 65,000, at 64 KiB.

One reset, 0.5 ms after a moved connection's FIN, was also listed under this ID, and was [never traced](../decisions/testing-fail-static.md).

**Open (V62b):** the question that fails. `TestATimeWaitGivesItsNumbersThoughZeroIsInItsWindow` is expected to fail. Its client chooses its first sequence number.
Its first version did not show the bug, since a TIME_WAIT that has had the client's FIN does answer inside its window. Only one that still awaits that FIN is silent. Left to try: a second question, 2^31 further on.
