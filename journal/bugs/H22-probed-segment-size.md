# H22: a move forgot the segment size that probing had found

**Found by:** the review of 10ca791.

**How it showed.** On a path that drops big packets and sends no ICMP, the first full segment after a move was lost, and the client waited 3 s while the target searched again.

**Cause.** The snapshot had the path's MTU and the peer's limit. `tcp_mtu_probing` changes neither, and no option sets its state.

**Fix.** If a socket that has lost segments is sending smaller ones than those two and the window explain, the snapshot gives that size as the peer's limit. It needs no new field.
A forged "too big" would not do: it expires, it affects the client's other connections, and over IPv6 it cannot go below 1,280.

**Test.** `TestASegmentSizeThatProbingFoundIsKept`, in `repair`.

**Cost.** That connection never tries bigger segments again, even if the path heals.

**Review.** A second engineer found a new bug. Linux takes an outage for a narrow path too, and halves the size at each timeout, down to 48 bytes. A move made that permanent.
The size that is kept is now at least 536 (`TestASegmentSizeThatAnOutageShrankIsNotKeptForEver`).
