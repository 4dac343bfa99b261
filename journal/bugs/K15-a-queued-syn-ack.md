# K15: a SYN-ACK in a full queue can leave after a move (open)

**Found by:** the audit (findings 24 and 29); the review of 10ca791 listed it from the record.

**How it shows.** A SYN-ACK passes the gate and waits in the link's queue. A handoff's messages overtake it, and it leaves when the bucket is another gateway's.

**Cause.** No socket is charged for a SYN-ACK, so no handoff can wait for one. It is put in the same line as the handoff's messages. A cookie is not, or a flood would
starve everybody. Nor does that work under `fq`, `fq_codel` or `cake`, or with several transmit queues. See [late SYN-ACKs](../decisions/late-syn-acks.md).

**Tried and failed.** We gave cookies the same priority. The test then passed. But on a link of 500 kbit/s, under 2,000 SYNs a second, an established client received nothing at all in 10 s, in three runs of three.
Without that change it received 267 to 353 KB. So it was undone.

The gate is the last place where a program sees a packet, so a SYN-ACK cannot be stopped once it is queued. Giving cookies priority up to some rate would satisfy the test,
but cookies are sent in floods, which exceed any such rate. What is left to try is a marker, sent after the fence at the cookies' priority, for which the handoff waits. That holds only for a single queue in order.

That marker would also make each handoff wait behind the clients' traffic, which is what its priority is there to prevent.

**Test.** `TestNoSynAckLeavesAFullLinkAfterAHandoffsMessage`, in `datapath`, is expected to fail. It shows the cookie.
