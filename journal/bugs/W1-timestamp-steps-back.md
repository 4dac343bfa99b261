# W1: a move set the timestamp back

**Found by:** the review of 10ca791, which reproduced a known issue.

**How it showed.** After a freeze, 4 to 7% of moved connections had their timestamp set back, by up to 4.5 s, and the client discarded all segments meanwhile.
It also failed `TestAGatewayWithAFullLinkIsDrainedWithOneSender` in 2 runs of 10.

**Cause.** A paced socket stamps its ACKs with the time at which its next data may leave. No socket option tells that time, so the dump estimated it from the
pacing rate. The rate that counts is the one at which the last burst left, and that burst's own ACK can raise it.

**Fix.** Every segment carries that time to the gate, which keeps the latest (`bpf/pacing.h`). The dump carries on from it.
The estimate is left only for a flow that the gate has no time for, as in the first seconds after an upgrade.

The times are in an array, by a hash of the flow, and flows that share a word get the later. So a clock can gain, and cannot lose. We chose against storage on the socket, which
can fail to be allocated and makes every socket look as if it had MD5 keys; against a map that evicts; and against keeping the timestamp itself, which wraps.

**Test.** `TestASnapshotHasTheLastTimestampThatWasSent`, in `datapath`. With the estimate, the snapshot is 100 s behind.

**Cost.** A new pinned map of 512 KiB, which needs no new version. A reading of the clock for each segment, and a hash for each that is ahead of it.
A lead counts up to 1,000 s, which takes a rate of 3 bytes a second.

**Review.** A second engineer found that a gain is not free. Held ACKs echo the old clock, so a gain of 4 s set a socket's retransmission timeout to 9.3 s, and any flow that shared
a word with a paced one got that. Each flow now has two words of 2 MiB, and the earlier counts, which makes that about a hundred times rarer on a full gateway. The same test checks half a million neighbours.
A flow that leads by itself still pays it, until its next ACKs. An upgrade from 10ca791, a rollback and another upgrade, while connections moved, lost no client.
