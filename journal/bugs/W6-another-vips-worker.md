# W6: a connection moved to another VIP's application

**Found by:** the review of 10ca791.

**How it showed.** Two services shared a port, each at its own VIP. After a drain, clients of one were answered by the other, which had their state too.

**The cause.** Workers were chosen by port alone.

**The fix.** The agent reads from a worker's listener at which VIPs it listens, and chooses as the kernel does for a new client: a listener that is bound to the VIP, or else
one that takes all of its family. An offer names the VIP if the source's worker does not listen at all of them. Restarts on one host follow the same rule.

**The test.** `TestAConnectionGoesOnlyToAWorkerAtItsVIP`, in `lab/test/e2e`.

**The cost.** One new field on the wire. A drain to a gateway that has no worker at the VIP now fails, and says so.
