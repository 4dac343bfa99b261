# K15: a SYN-ACK in a full queue can leave after a move (open)

**How it shows.** A SYN-ACK passes the gate and waits in the link's queue. A handoff's messages overtake it, and it leaves when the bucket is another gateway's.

**Cause.** No socket is charged for a SYN-ACK, so no handoff can wait for one. It is put in the same line as the handoff's messages. A cookie is not, or a flood would
starve everybody. Nor does that work under `fq`, `fq_codel` or `cake`, or with several transmit queues. See [late SYN-ACKs](late-syn-acks.md).

**Test.** `TestNoSynAckLeavesAFullLinkAfterAHandoffsMessage`, in `datapath`, is expected to fail. It shows the cookie.
