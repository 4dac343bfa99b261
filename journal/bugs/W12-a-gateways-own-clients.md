# W12: a gateway's connections to its own VIP were reset

**Found by:** the review of 10ca791.

**How it showed.** A program on a gateway dialled the VIP. It was reset when its bucket moved, or at once if that bucket had left earlier.

**Cause.** The agent took every connection to a VIP for one that the fronts steer. These go over `lo`, and never pass the gate.

**Fix.** A flow whose client is a VIP, or any other address of the host, is not steered, like one to the host's own address.
The agent reads those addresses four times a second, in the background.

It first read them when a report came. That waits for the kernel's lock on links, so on a busy machine a worker's messages, or the whole loop, stood still. Drains began with no connection
counted, and `TestASourceLostAfterItsCommitArrivedCostsNoneOfThoseConnections` found nothing in 16 of 64 handoffs. `TestNobodyWaitsForTheKernelToListTheHostsAddresses` guards that.

**Test.** `TestAGatewaysConnectionsToItsOwnVIPAreLeftAlone`.

**Cost.** Such a connection is no longer passed on when its worker restarts.
