# H14: a connection with over 32 MiB queued never moved

**Found by:** the review of 10ca791.

**How it showed.** With large TCP buffers, one client that was not reading failed every drain, and each try broke the link of the target's worker.

**The cause.** The ticket in `Adopt` held the whole snapshot, and a message holds 32 MiB.

**The fix.** A ticket only serves to activate a socket after its agent has died, which needs the queues just to resend an overdue flight at once.
Past 1 MiB it goes without them. A cargo that would leave no room for a ticket stays on its source.

**Tests.** `TestATicketFitsInAMessageHoweverMuchIsQueued` and `TestABriefSnapshotActivatesASocket`.

**The cost.** If an agent dies between its commit and the activation of such a socket, that may wait for one retransmission timeout.

**Review.** On a lab, five connections with up to 64 MiB in the kernel, a backlog of up to 7 MiB and 1 MiB of state moved there and back, and every byte arrived. Those with a larger backlog stayed, whole, and were named.
