# K66: what an old link had said cost a socket

**Found by:** the simulation, in one of 70,000 fresh schedules, once one seed in eight aimed at torn links. Seed 36028797918974256 has it. We have not seen it on a fleet. By reading, the last release has it too.

**How it showed.** A client was reset during two workers' restarts on one gateway, though nobody had died.

**Cause.** The first worker lost its link and made another, and the agent was slow to see the old one end. It passed its socket to the second worker, which then lost its own link with that socket suspended.
The ledger fell back on the old link's report. So when the second worker came back, another process seemed to serve the socket, and it was told to close its copy. The first had already been told to close the other.

**Fix.** A link whose listener has made a later one proves nothing against another worker. The verdict waits until that link has ended.

**Tests.** `TestWhatAnOldLinkSaidCostsNoWorkerItsSocket`, and the seed is in `TestSeedsThatHaveFailed`.

**Cost.** The socket stays suspended until the agent has read the end of the old link.
