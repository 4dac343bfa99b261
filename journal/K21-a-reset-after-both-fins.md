# K21: a reset two minutes after both FINs

**How it showed.** A client missed the last ACK of a closed connection, and kept its socket open. Its bucket moved. It repeated its FIN, which Linux does for 15 minutes, and was reset after two.

**Cause.** A TIME_WAIT moved only as a fence on resets. Nothing acknowledged the FIN.

**Fix.** The gate notes the sequence number that follows each client's FIN (`bpf/time_wait.h`), and a Prepare carries it with the TIME_WAIT. When that same FIN draws a reset on the target,
the gate makes the reset into its acknowledgement. It does the same for the last 256 KiB of data before that FIN, which a client repeats first. So the client closes as it would have without the move.

**What would not do.** Renewing the fence: the client then ends in a timeout instead. Acknowledging any FIN on the tuple: if it were another connection's, that would acknowledge bytes that nobody read.

**Tests.** `TestATimeWaitThatHasMovedAcknowledgesItsClientsFIN` and `TestATimeWaitThatHasMovedAcknowledgesTheDataBeforeTheFIN`, in `datapath`, and "a repeated FIN" in `TestEveryStateSurvivesADrain`, which used to expect silence.

**Cost.** A map of 65,536 FINs, about 7 MB, a lookup for each SYN, and a field in the wire protocol that older builds ignore. The acknowledgement has no timestamp.

**Limit.** A FIN whose number is missing is fenced as before: if the gateway has had 65,536 later ones, if its source has an older build, or if the connection moved between that FIN and its TIME_WAIT.
