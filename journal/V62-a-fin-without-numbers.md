# V62: a repeated FIN whose numbers are missing gets no answer (open)

**Found by:** a reading of [K21](K21-a-reset-after-both-fins.md), which admitted it.

**Cause.** The gate keeps the last numbers of 65,536 closing connections, until the agent reads them. Without them the next owner cannot tell this FIN from another connection's, and to acknowledge that would confirm bytes that nobody read.

**No fix was built.** A TIME_WAIT would give its numbers in answer to a forged segment, but each that lacks them would then cost a round through the kernel in a freeze.
One reset, 0.5 ms after a moved connection's FIN, was also [never traced](testing-fail-static.md).

**Test,** which is expected to fail: `TestATimeWaitThatMovedWithoutItsNumbersAcknowledgesItsClientsFIN`.

**Left to try,** says a tester: ask the TIME_WAIT before the freeze, since its numbers do not change.
