# W63: a move met a new agent, and moved nothing

**Found by:** a tester of the core.

**How it showed.** `move --count 100` was typed while its source's agent restarted. In 4 runs of 13 it exited 0 with `moved: 0, remaining: 0`, though the gateway had 300. That breaks P37 and P44.

**Cause.** A new agent takes commands before its workers have linked to it, and until then it counts none of their connections. So the move found that there were no more.

**Fix.** A move waits for every worker that is alive and has no link. After 35 s it fails, and names them.

**Test.** `TestAMoveWaitsForTheWorkersOfANewAgent` fails without it.

**Cost.** Each round of a move lists the host's Unix sockets once. While a stopped worker has no link, no move from its gateway succeeds. A drain still moves the rest.

## W63b: so did a rebalance

**Found by:** the tester of that fix, which otherwise held.

**How it showed.** With an agent away for a second, `rebalance` exited 0 at once and left 600, 0 and 0 connections. With a new agent whose workers were stopped, it gave full buckets away as empty, or made an even fleet uneven.

**Cause.** It passed over a gateway that did not answer, and believed the counts of one whose workers had no link.

**Fix.** Such an agent does not list its buckets. A rebalance waits up to 10 s for every serving gateway, evens out those that it has, and names any that it left out. It exits 1 if that one answered, and could not count.

**What failed.** At first it also exited 1 beside a gateway whose agent was down, though `status` calls that one `down`. And any worker with no link counted, even if no connection was unaccounted for, which left a booted gateway empty.
The tester of that fix found both (`TestAWorkerWithNoLinkAndNoConnectionHoldsUpNoRebalance`).
The next showed that short connections still kept a booted gateway empty. A refill goes by buckets, so only a rebalance asks for that refusal, by a new field (`TestARollsRefillIsNotHeldUpByAWorkerWithNoLink`).
It still waits for an agent that restarts, as a third tester asked (`TestARefillWaitsForAnAgentThatRestarts`).

**Test.** `TestARebalanceNamesAGatewayThatItCouldNotCount` fails without it.

**Cost.** Those 10 s, while any agent is down. The automatic balancer is unchanged, and was not tried with such a gateway.

## W63c: a stopped worker's connections followed afterwards

**Found by:** the same tester. With one of two workers stopped and unlinked, a move of 400 exited 0 with `remaining: 0`, and 85 more followed when that worker resumed.

The first fix had waited only 5 s, and then moved what it could count. To have it wait for the rest afterwards made `remaining` true, but it still moved 483. So now it does not begin (`TestAMoveTakesNoConnectionsThatItCannotCount`).
