# K21: a reset two minutes after both FINs

**Open.** No fix has been tried.

**Cause.** A TIME_WAIT moves only as a fence on resets, for two minutes. Nothing acknowledges the client's FIN, which it repeats for 15.

**Test.** `TestAClientThatMissedTheLastAcknowledgementIsNotResetAfterAMove`, which is expected to fail.
In the core, the target lifts the fence at two minutes.

**The fix to try.** Move the TIME_WAIT's two sequence numbers with it, and have the gate acknowledge a FIN that matches both. Or renew the fence whenever it stops a reset.
