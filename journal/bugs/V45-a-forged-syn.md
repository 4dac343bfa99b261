# V45: a forged SYN kept the real client out

**Found by:** a reading of the documents of 63ae1b46, which admitted it.

**Cause.** Its half-open socket stayed on a gateway that had given the bucket away, and the real client's SYNs were sent there until it expired.

**Fix.** None was needed: [handshakes now move](../decisions/handshakes-move.md), and a moved one stops no SYN. Where the socket is, TCP's own exchange clears it. The wait in a flood is among the limits.

**Test.** `TestAForgedSYNKeepsNoClientFromItsPort`, before and after a drain. It was not run on 63ae1b46.
