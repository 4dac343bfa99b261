# H1: one sick gateway failed every other's drain

**How it showed.** A gateway whose application was dead, hung, full or rejected the state was the lightest, so every round of a drain
offered it everything. The drain failed after 35 s beside a healthy target, and left the sick one the empty buckets, and so two in
five of the new clients. The balancer fed a hung one unasked.

**Causes.** A probe ignored workers, an empty bucket needed none, rounds forgot refusals, and stragglers can go only to their bucket's owner.

**Fix.**

- An offer and a probe name the source's services. A target refuses buckets unless each has a worker with room that is not hung
  (`core/handoff/fitness.go`). Hung is a poll unanswered for 500 ms. Probes and the balancer's calls send the polls.
- A drain ranks its targets by that and by its own failed rounds, uses the best, and plans within their room (`core/placement`).
- If an owner refuses stragglers for a second, the drain asks it to pass their buckets on. That is an ordinary move, so the protocol is unchanged.

**Tests.** `daemon/agent/sick_target_test.go`, `TestAnEmptyBucketGoesOnlyWhereItsClientsWouldBeServed`, `placement/choice_test.go`,
and in a lab `TestADrainGoesRoundAGatewayWithNoWorker` and `TestTheBalancerGivesAHungGatewayNothing`.

**Not done.** Dropping a sick target outright would fail a drain whose only target is restarting its workers, so it is only ranked last.
A dry run cannot foresee that a worker will reject the state.

**Cost.** A hung target adds half a second to each round. A gateway can no longer be drained if it alone serves some port, even with no
connection there: stop that server first. Passing a bucket on moves the owner's own connections in it too.
