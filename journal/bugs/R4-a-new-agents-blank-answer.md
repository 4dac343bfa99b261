# R4: a new agent's blank answer was taken for a good one

**Found by:** a review of 6ddb613d's design, and then a tester's script. The target's worker exited on its first batch while its agent restarted. The drain exited 0 with `"unconfirmed": 8`, and those clients were gone.

**Cause.** A receipt was sent once, by the agent that had the handoff. The drain's last question asked whether anything had been lost, and an agent that knew nothing said no.

**Fix.** The source asks about each handoff by its ID until it has an answer. An agent with no record says so, is sent the flows, and looks for them among what its workers hold. If all on one port have gone, or far more than end on the source, the move fails.

**The first fix went too far.** Any one that had gone failed the move and barred the target. A tester had one client of 1,000 hang up during a restart, and the source's worker then had nowhere to retire to. `TestAFewClientsThatLeaveWhileAnAgentIsAwayBarNobody` shows it.

**Tests.** `TestANewAgentAnswersOnlyForWhatItsWorkersHold`, `TestASourceAsksUntilItIsAnswered`, and on a fleet `TestANewAgentDoesNotVouchForWhatItsWorkerLost`.

**Cost.** If a handoff's only client leaves while the agent restarts, the drain fails though nobody was harmed, and a second try succeeds. A worker that dies just then with a small part of a handoff is missed.
