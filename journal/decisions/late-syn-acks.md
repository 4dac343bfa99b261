# Late SYN-ACKs

**The problem.** In the audit's `overloaded-link`, an old gateway sent after the new one had begun, and 133 new connections broke.

The record does not print flags, but each late segment acknowledged the client's SYN and no more, on a connection that was still in its handshake
when the segment was made. So we take them for SYN-ACKs. Three had timestamps 0.2, 8.8 and 14.0 s behind the new sender's: that is how long they had waited.

[Priority](full-link.md#priority) was the cause. A drain's own traffic filled the link, and the ordinary line stood still. The kernel charges a SYN-ACK
to no socket, so the handoff did not wait for it, and its messages went past. A drain also gives up a handshake after 10 s. A client whose SYN-ACK came
after that answered a gateway that had never heard of it, and was reset.

**The fix.** The gate gives a SYN-ACK Relay's priority. In one line, what was queued before the fence leaves before the snapshot does.
Cookies are left out, since anybody can ask for any number of them. We did not try to wait for SYN-ACKs, having nothing to read that counts them.

| one run each, on a busy machine | before | after |
|---|---:|---:|
| connections with a late segment from an old sender | 5 | 0 |
| connections that broke | 133 | 1 |
| connections that hung | 1 | 1 |
| the two drains | over 60 s, 49 s | 92 s, 92 s |

**Left.** The round still fails. The drains had 263 and 313 aborted handoffs, and the second got slower; we did not find out why. The audit kills a drain's
command at 60 s, the drain goes on, and so 16 changes of sender had no command to explain them. The one that broke was a TLS handshake that held up a move.
The one that hung was half-closed, had moved, and had 79,968 of 111,780 bytes when the audit ended. That is not explained.
