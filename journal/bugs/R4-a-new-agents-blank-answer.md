# R4: a new agent's blank answer was taken for a good one

**Found by:** a review of 6ddb613d's design, and then a tester's script. The target's worker exited on its first batch while its agent restarted. The drain exited 0 with `"unconfirmed": 8`, and those clients were gone.

**Cause.** A receipt was sent once, by the agent that had the handoff. The drain's last question asked whether anything had been lost, and an agent that knew nothing said no.

**Fix.** The source asks about each handoff by its ID until it has an answer. An agent with no record says so, is sent the flows, and looks for them among what its workers hold. Those that have gone fail the move, unless as many end on the source.

**Tests.** `TestANewAgentAnswersOnlyForWhatItsWorkersHold`, `TestASourceAsksUntilItIsAnswered`, and on a fleet `TestANewAgentDoesNotVouchForWhatItsWorkerLost`.

**Cost.** If a target's agent restarts just as a client leaves a service that hardly any leave, the drain fails though nobody was harmed. A second try succeeds.
