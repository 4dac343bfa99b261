# W28: a dry run names a blocker that is none

**Found by:** the second check of the promises.

**How it showed.** In [the second check of the promises](../reviews/promise-check-2.md), with no fault and with clients coming and going, `relay drain gw2 --dry-run` exited 1: "no worker answers for 1 sockets".
The drain itself, three seconds later, took 0.2 s.

**Cause,** by reading. A connection that its worker closes is `unattended` until a sweep finds it gone, and `Inventory` counted every such socket. The code was the same at 10ca791.
The record does not say which socket it was.

Two more kinds were counted: one that waits a moment to be accepted, and one that has delivered everything, whose client has yet to close.

**Fix.** The first two get 5 s before they count. The last never does, since a drain ends it by itself. A socket whose worker has lost its link still counts at once.

**Tests.** `TestAConnectionThatWasJustClosedIsNoBlockerInADryRun` and `TestADryRunNamesOnlyTheSocketsThatWouldHoldUpADrain`.

**Cost.** A dry run misses a stuck socket during its first 5 s.

**What a dry run cannot know.** Whether a target's server will accept a connection's state. Only a yield produces that state, and a yield interrupts the application, which a dry run promises not to do.

**Review.** A second engineer made 60 dry runs while clients opened, closed and reset connections, and left TLS handshakes to fail. None named a blocker.
With a paused worker, a dry run passed at once and failed 8 s later, by the sockets that waited to be accepted. It never asks the source's workers, so with no new clients it would not see one that is paused.
