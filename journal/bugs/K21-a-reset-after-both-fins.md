# K21: a reset two minutes after both FINs

**Found by:** K21: [chaos](../decisions/chaos-excuses.md); the review of 10ca791 listed it from the record. K21b: the third check of the promises.

**How it showed.** A client missed the last ACK of a closed connection, and kept its socket open. Its bucket moved. It repeated its FIN, which Linux does for 15 minutes, and was reset after two.

**Cause.** A TIME_WAIT moved only as a fence on resets. Nothing acknowledged the FIN.

**Fix.** The gate notes the sequence number that follows each client's FIN (`bpf/time_wait.h`), and a Prepare carries it with the TIME_WAIT. When that same FIN draws a reset on the target,
the gate makes the reset into its acknowledgement. It does the same for the last 256 KiB of data before that FIN, which a client repeats first. So the client closes as it would have without the move.

**What would not do.** Renewing the fence: the client then ends in a timeout instead. Acknowledging any FIN on the tuple: if it were another connection's, that would acknowledge bytes that nobody read.

**Tests.** `TestATimeWaitThatHasMovedAcknowledgesItsClientsFIN` and `TestATimeWaitThatHasMovedAcknowledgesTheDataBeforeTheFIN`, in `datapath`, and "a repeated FIN" in `TestEveryStateSurvivesADrain`, which used to expect silence.

**Cost.** A map of 65,536 FINs, about 7 MB, a lookup for each SYN and for each segment that a gateway sends, and two fields in the wire protocol that older builds ignore.

**Limit.** A FIN whose number is missing is fenced as before: if the gateway has had 65,536 later ones, if its source has an older build, or if the connection moved between that FIN and its TIME_WAIT.

**Review.** The acknowledgement had no timestamp. A peer may discard such a segment (RFC 7323), and a capture shows it as a clock that fell (P9): 20 of 20 did, after two drains.
Now the gate notes the last timestamp that it let a closing connection send, the Prepare carries that too, and the acknowledgement repeats it. None of 20 then fell, and both tests above check it.
A TIME_WAIT that comes with no number now also removes any that the gate had from an earlier visit of the tuple. Only a tuple that was seen in TIME_WAIT is answered, and only with the lease, so we found no false acknowledgement.
A second reader checked that change and its tests, by reading, and found nothing.

## K21b: that acknowledgement has no window

[The third check](../reviews/promise-check-3.md) saw the window's edge fall by 70,655 bytes. The acknowledgement is made from a reset, and keeps its window of 0, which breaks P9.
It acknowledges the client's FIN, so it holds up no data. `TestATimeWaitThatHasMovedKeepsItsWindow` shows it.

**Fix.** It has the largest window instead. The edge may leap ahead, but it cannot fall, and no data can follow a FIN. So nothing more need be carried.

**Review of K21b, by running.** Over IPv4 and IPv6, with and without data before the FIN, the window was the largest, and the client closed.
