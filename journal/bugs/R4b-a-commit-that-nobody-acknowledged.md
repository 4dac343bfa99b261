# R4b: a drain succeeded though nobody had taken up its connections

**Found by:** the author of [the trials](../decisions/verdicts-and-trials.md), who listed it as open.

**How it showed.** A target's agent died between its vote and its acknowledgement, and stayed away. The drain [went round it](H2c-a-target-that-stays-away.md) and exited 0, with `unconfirmed` above zero.
Those clients hung until somebody started that agent. Had the agent died a moment later, the same drain would have exited 1.

**Cause.** A target owed an answer only for a commit that it had acknowledged.

**Fix.** It owes one for every commit, unless its host is down. The drain still goes round it, empties the source and leaves the commit in the store. It then exits 1, and names the agent to start. This deleted the record of acknowledgements and one count.

**What lost: to fail also when the target's host is down.** P19 promises that a drain outlives a target, and a checker that somebody else wrote from the promises demands exit 0 there.
Nor would exit 1 say anything true of the move. That host has taken down its confirmed connections just as it has these, and a drain that ended a second earlier could not have told of either. `relay status` shows it as down, and `unconfirmed` still counts them.

**Tests.** `TestADrainDoesNotTakeATargetsSilenceForSuccess` has the case that was expected to fail, and `TestATargetOwesAnAnswerForACommitThatItNeverAcknowledged` has a drain that outlasts the record.
`TestADrainGoesRoundATargetThatStaysAway` had demanded this very exit 0. It now demands the failure wherever connections wait for an agent, and success elsewhere. In both cases it still powers the source off at once, and checks every client.

**Cost.** Such a drain must be run again, and the second exits 0 at once. A roll and a shutdown do that by themselves.
