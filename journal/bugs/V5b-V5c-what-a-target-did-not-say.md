# V5b and V5c: a drain exited 0 without knowing that its clients were served

**Found by:** the tester of [V5](V5-closes-that-were-not-counted.md)'s fix.

| how it showed: the drain exited 0, though | fix | test |
|---|---|---|
| the target's worker exited on each state | its agent notes when each worker was last given connections. If the link ends within a second, or before any answer, and the beacon goes out, that is a loss | `TestAWorkerThatDiesOfWhatArrivesFailsTheDrain` |
| a parked handler's first `Ready` failed | that counts, if it had not tried to read, write or dial, and the error is neither `io.EOF` nor `net.ErrClosed` | `TestAConnectionThatCannotResumeStopsTheDrain` |
| a worker was paused with what it had been given | the drain asks for 35 s, and then fails and says that it does not know | `TestADrainDoesNotTakeATargetsSilenceForSuccess` |
| the target's agent was restarting at the end | the drain asks for 10 s | the same |
| that agent restarted, and forgot a loss or never heard of it | the worker says on each new link when it last had one | `TestADrainLearnsOfALossThoughItsTargetsAgentWasAway` |

Its tester found that a drain which had failed then overran `--within` by a second, asking once more. That is bounded again.

**Cost.** A worker that is killed for another reason, just as clients arrive, stops the drain too. A target whose worker stays silent fails it; a second try has moved nothing, and succeeds.
A loss that an agent learns of late is charged to every drain that was under way.

**Tried, and undone:** to fail for an agent that stays away, as for such a worker. That is one more case in `askTarget`. It failed six cases of `TestADrainGoesRoundATargetThatStaysAway` and `TestADrainGoesRoundAnOwnerThatLostItsAgentInAMove`.
[A drain must go round such a target](H2c-a-target-that-stays-away.md), whose workers may not even have their verdicts yet. So the two promises conflict, and exit 0 keeps its meaning: this host can be powered off.
`TestADrainDoesNotSucceedWhileATargetsAgentStaysAway` is expected to fail.

**Tried again:** [fail only if that target had acknowledged some connections](../patches/V5c-only-what-was-taken.patch), and so given them to its servers. The tests above then pass, since their targets go before that.
But with healthy servers, and one target's agent killed in the middle, a drain moved all 96 clients, lost none, and exited 1. One ordinary fault would so stop most drains, against P19, to report a loss that takes a faulty server as well.
It was not kept. The drain does now name such a target, in its progress and its log.

**Two more targets are not waited for.** One that the fronts no longer hear has failed as a host, and its clients' fate is the failover's.
An agent of 63ae1b46 has no answer to give, nor do its workers report such a loss. To fail for that would fail the first drain of every upgrade, so it is judged as that release judged it.

**What is left of V5b cannot be fixed.** A handler that dislikes its state calls `State` and then `Close`. So does a download that was handed off after its last byte, and a session that has expired.
The library sees the same calls and the same socket. To count them all would fail healthy drains, and `CheckState` exists to tell them apart before anybody is harmed.
`TestAHandlerThatEndsOnItsStateStopsTheDrain` is expected to fail.
