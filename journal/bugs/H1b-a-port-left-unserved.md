# H1b: a drain left a port unserved

**Found by:** not recorded.

**How it showed.** One gateway alone served some port, which had no connection just then. Its drain exited 0, and the port's new clients were refused.
The balancer and `relay rebalance` also gave buckets to a gateway that lacked a port.

**Cause.** A target that lacked only some of the source's ports was ranked last, and so was taken if there was no other. The balancer asked nobody about ports.

**Fix.** The source leaves such a target out (`drain/unserved.go`). If it has no other, it waits as for a sick one, since the server may be restarting, and then fails and names the port.
A dry run says the same. The balancer's question about load names the services, and a neighbour that lacks one answers that it is not open. A rebalance probes its targets first.

**Why the target does not refuse by itself.** Two moves must still happen. A host that is shutting down would lose every client for one port's sake, so its drain says `going_down` and takes what there is.
And a gateway that returns, or has a worker again, takes its own buckets back.

**Tests.** `TestADrainLeavesNoPortUnserved`, `TestARebalanceGivesNothingToAGatewayThatLacksAPort`, `TestAHostThatIsGoingDownTakesATargetThatLacksAPort`, and in a lab `TestBucketsGoOnlyWhereAnIdlePortIsServed`.

**Changed tests.** `TestADrainWaitsForAPausedWorkerThatSeemsIdle` and the last case of `TestAWorkerThatCrashesWithADormantSocket` ended with the very drain that was wrong. Their targets now run that server too.
`TestARefusedOfferLeavesTheSourceServing` has only the echo service, or no offer would be made. None checks less.

**Cost.** A gateway that alone runs some server cannot be drained or relieved until that server runs elsewhere, or stops. A target is asked once a round, so one that loses a port during a round gets the rest of its share.
Two requests have a new field, which an older agent ignores.

**Review.** A second engineer ran labs with a server on one gateway of four, and on two. Drains and moves went to the gateway that had it, and the balancer filled an empty gateway from the others.
Drains succeeded while every worker was restarting, and so did a roll whose hook started a new server. The three changed tests are as strict as before.

One thing broke. A roll of *other* gateways failed at its end, because the one with the extra server had taken their buckets and could give none back. A refill now leaves out a gateway that
runs a server which most do not (`TestARollEndsThoughAnotherGatewayAloneRunsAServer`), so that gateway stays fuller. If half or more run it, the refill still fails and names the port.
So do `relay rebalance`, `move --to` a gateway that lacks the server, and a roll that includes its only gateway, each after 35 s or more. Those stay: to succeed, they would turn away clients that are served now.

That rule also left out a gateway whose rare server the empty one runs too, though only such a gateway can have taken its buckets. It stayed twice as full, and if all the others ran rare servers, the rolled one stayed empty.
It now gives (`TestARefillTakesFromAGatewayWhoseRareServerTheEmptyOneRunsToo`).
