# H1: one sick gateway failed every other's drain

**Found by:** the review of 10ca791, which reproduced a known issue.

**How it showed.** A gateway whose application was dead, hung, full or rejected the state was the lightest, so every round of a drain
offered it everything. The drain failed after 35 s beside a healthy target, and left the sick one the empty buckets, and so two in
five of the new clients. The balancer fed a hung one unasked.

**Causes.** A probe ignored workers, an empty bucket needed none, rounds forgot refusals, and stragglers can go only to their bucket's owner.

**Fix.**

- An offer and a probe name the source's services. A target refuses buckets if it has none of them, or its workers for one are hung or full
  (`core/handoff/fitness.go`). Hung is a poll unanswered for 500 ms. Probes and the balancer's calls send the polls.
- A drain ranks its targets by that and by its own failed rounds, uses the best, and plans within their room (`core/placement`).
- If an owner refuses stragglers for a second, the drain asks it to pass their buckets on. That is an ordinary move, so the protocol is unchanged.

**Tests.** `daemon/agent/sick_target_test.go`, `TestAnEmptyBucketGoesOnlyWhereItsClientsWouldBeServed`, `placement/choice_test.go`,
and in a lab `TestADrainGoesRoundAGatewayWithNoWorker` and `TestTheBalancerGivesAHungGatewayNothing`.

**What failed.** At first a target had to have every service. Then a gateway that alone ran some idle server could never be drained,
as `TestADrainWaitsForAPausedWorkerThatSeemsIdle` showed. So a target that lacked only some was only ranked last, which left [H1b](H1b-a-port-left-unserved.md).

**Not done.** Dropping a sick target outright would fail a drain whose only target is restarting its workers, so it is only ranked last.
A dry run cannot foresee that a worker will reject the state (X32, `TestADryRunForeseesThatEveryTargetRejectsTheState`). Only a real state would show it, and to get one a worker must pause a client.

**Why no dry run can (X32).** Take two fleets that differ only in one connection's state, which the targets reject in one and accept in the other. The state is in the application's memory, and leaves it only by `Handoff`, after `ErrMoving`.
So a dry run that gives the drain's answer in both must interrupt that connection, and since it cannot know which, every one. Now let the application be one that closes a connection at `ErrMoving`.
Until it is asked it looks like any other, so that dry run cuts a client off. No dry run can both give the drain's answer and disturb nobody. `relay move --count` is the trial that takes the risk.

It did miss what a drain had already found, if the target had rejected a whole handoff, since only stragglers kept their reason. Those connections now keep it too, until they move
(`TestADryRunRecallsThatATargetRejectedAWholeHandoff`). So a dry run goes on naming them after the target has been mended, as it does stragglers.
A review ran that, and saw the names go once the connections had left and come back. By reading, the note changes no decision of a handoff or a transfer.

**Cost.** A hung target adds half a second to each round. Passing a bucket on moves the owner's own connections in it too.

**Review.** A second engineer found that a healthy target could be passed over, and the drain fail with nowhere to go. Each probe polled
some workers anew, so a gateway with busy workers, or a slow store, was always still checking, until the probe's 6 s ran out. Now a probe polls once, and
the source waits a second at most and keeps the last answer (`TestATargetWhoseWorkersAreOnlyBusyIsNotPassedOver`).

Two lab tests had each failed once on a busy machine.

- A server that closes instead of handing off lost 698 of 2,000, where about 70 is usual. Quick handoffs of empty buckets, or a late start, opened the window before any server had
  answered. Now three handoffs at most ask until a connection has moved, and one once some have stayed (`TestADrainRisksFewClientsUntilOneHasMoved`).
  A worker that stalled was still asked for one more handoff's connections each 20 ms, so 150 ms could lose a third. Now, once 128 are unanswered and none has moved, a drain waits
  up to 3 s to see what becomes of them (`TestADrainAsksAStalledServerForNoMoreUntilItWakes`). A gateway whose only worker is paused keeps its buckets that much longer.
- A cancelled drain had moved none, and yet 15 arrived. It had run for half a second, and its first handoff was due after nine. So the test had counted before the
  agent had heard of every client, which it now waits for. A cancel also left out stragglers that were about to follow (`TestACancelCountsTheStragglersThatAreOnTheirWay`).
  That test also waited 55 s of its 60 for a first connection, because a slow drain used handoffs of full size, each after its whole share of the time.
  A paced handoff now takes about a second's work (`TestASlowDrainOfFewConnectionsMovesSomeEarly`).

**Passing on is now a last resort.** In the [second check](../reviews/promise-check-2.md), a target that was only overloaded refused a straggler for a second, and was made to pass its bucket on.
A drain now asks for that only once nothing has moved for 5 s (`TestAnOwnerThatRefusesStragglersForAMomentKeepsItsBuckets`). A target that is really sick costs those 5 s.
A review broke that: stragglers that closed now and then counted as progress, so the drain never asked. It now also asks after 5 s of refusals
(`TestADrainGoesRoundAnOwnerThoughStragglersKeepClosing`).

**An owner that is only busy.** With those 5 s the round `overload` held, but a longer overload would have broken it again. An owner that only misses deadlines, and whose workers answer a probe,
now gets 20 s (`TestAnOwnerThatIsOnlyBusyKeepsItsBucketsForAsLongAsTheDrainCanWait`).

**Why a sick owner's own clients still move (X30).** Say that a bucket has one connection on the source and one on its owner, which is full or rejects the first. The drain must end, so the first must go to a third gateway.
Then either the second goes too, or the bucket stays split between two gateways for as long as that client stays. A split bucket's stragglers depend on two hosts, and [must wait](H2-a-target-that-dies.md)
if the other dies. A move that the client cannot notice does less harm, so it stays (`TestADrainMovesNoClientOfAnOwnerThatRejectsItsStragglers`).
The split was then built and run: a bucket that was passed on left its owner's clients behind. That test passed, and 37 of the owner's 100 clients were stragglers for good. A `relay move` of 80 then moved only the other 63, and reported success. It was not kept.

**Review of that.** A drain's clock of refusals ran on through a round, when it looks at none. So after a round of 20 s, as for 60,000 connections, an owner that had been late for one second lost its buckets at once.
The time is now each owner's own, from its first refusal (`TestALongRoundDoesNotCountAgainstAnOwnerThatRefusesAtItsEnd`).

**When every target rejects the state.** Each bucket then went round all the gateways, with their other clients, and the drain failed all the same ([the fourth check](../reviews/promise-check-4.md)).
Now none goes to a gateway that is refusing stragglers outright, or that was well and yet had to pass some on (`TestNoBucketIsPassedOnIfEveryTargetRejectsTheState`, and the audit's `library-rejected`).
A gateway that has been offered no straggler still gets one try, since nothing else can show whether it would take them. The cost: two targets that each reject only what the other has no longer swap.

**Second review.** `TestNoBucketIsPassedOnIfEveryTargetRejectsTheState` passed with its fix undone: its drain named no blocker, and so gave up after 3 s, before any detour was due. It now names one, and fails without the fix.
