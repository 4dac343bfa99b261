# V44: one service could use up the agent's memory or descriptors

**Found by:** a reading of the threat model of 63ae1b46, which admitted it.

**How it showed.** A link could leave 1,012 descriptors and a message of 32 MiB unfinished, and 256 MiB unread. One link's false reports also filled the list of unplaced sockets, so that other services' were dropped.

**Cause.** Each bound was for a link, of which a user may have 512, or else for all users together.

**Fix.** A user's links draw on one allowance (`workerlink/allowance.go`, `agent/quota.go`): half of the agent's descriptors, and 768 MiB. The link that would pass it ends, as for a full queue. Reports are bounded for each user too.

We had thought that an honest service could meet any useful bound. But it holds only what the agent asks it to lend, which is at most 3/8 of the descriptors.

**Tests.** `TestWhatLinksHoldDoesNotGrowWithTheirNumber`, `TestOneUsersReportsCrowdOutNoOthers` and `TestWhatOneUserCanMakeItsAgentRememberDoesNotGrowWithItsLinks`.

**Cost.** A few atomic additions for each message. Two users together can still take every descriptor.

**Left open then, and fixed below.** That was V44b, whose test is now `TestUsersTogetherLeaveTheAgentItsOwnDescriptors`.
V44c was older: a user's old and new workers shared its 512 links, so a replacement might get none. Its test is now `TestAServiceWithHundredsOfListenersCanBeReplaced`.

## V44b and V44c: several users, and many links

Two users could each hold half of the agent's descriptors, and a user had 512 links whatever the limit.

A fixed share for each user, and only as many users as fit, admits one user under a limit of 20,000, or else shrinks every handoff. So a user may take four fifths of what the others have left, as a switch shares its buffers.
Under that limit a lone user gets 9,000, and can be asked for 7,500. The agent keeps its loans and a sixteenth.

A link is charged one descriptor. Links may take only a quarter of a user's largest share, since otherwise a user's last listener would end the handoffs of all its others.
