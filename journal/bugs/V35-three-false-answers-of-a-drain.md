# V35: three false answers of a drain

**Found by:** a reading of the entries for X31, W18c and W28, each of which admitted one as its cost.

| how it showed | cause | fix | test |
|---|---|---|---|
| A drain failed at its deadline, and its gateway was then marked drained | The write was on its way. The check that follows it was never made | The agent writes `draining` after it, until that works or another mode is set | `TestAMarkThatLandsAfterItsDrainHasFailedIsTakenBack` |
| One that finished as its agent stopped said that it had failed | The command went by its broken call | If the store has the gateway as drained, it asks the next agent | `TestADrainThatFinishesAsItsAgentStopsSucceeds` |
| A dry run missed a socket that had been stuck for under 5 s | It looks like any that was just closed | It watches those until they end, or have been a blocker for the usual 3 s | `TestADryRunWaitsToSeeWhetherASocketThatWasJustClosedIsStuck` |

**What lost.** To exit 0 on the store's word alone: only the agent can confirm the operator's order. If none answers in 10 s, the command says that the gateway is marked, and unconfirmed.

**Cost.** A late mark still shows for the time of one write, since a request that has been sent cannot be recalled. A dry run takes up to 8 s beside a socket that is slow to close.
