# A reset after both FINs, with no move

**How it showed.** In a starved 6.1 guest, `TestMove` and `TestOwedACKIsSent` each failed once in the same run, with "resets after both FINs: got 1, want 0".
One of the two connections had never been dumped.

**Cause.** We looped a connection that is only opened, used and closed, in five such guests for 200 s, and caught one with its packets. The client's kernel resent
old data just behind its FIN. The server acknowledged the FIN, and then the repeat, and that second ACK found no socket. That is ordinary TCP.
The check excused it only if the repeat was of the FIN itself. That the first two failures were this one is inferred.

**Fix.** The check also excuses one reset for each segment of data that follows a FIN which was sent after all data had been read. As before, a segment that
Relay forges excuses nothing, and the total cannot exceed what the sender's own kernel retransmitted.

**Review.** A second engineer narrowed the excuse to data that follows both FINs, since no other can draw such a reset. Nothing moves between the 100,000 bytes
that the check sends last and their FIN, so no move can cause what it excuses.
