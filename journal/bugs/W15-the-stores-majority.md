# W15: a drain took the store's majority

**Found by:** the review of 10ca791.

**How it showed.** With one member's host off, the drain of a second said "can be powered off". That ended all drains and failover. A resumed roll did the same if the host's agent was stopped.

**Cause.** `relay drain` never asked, and a roll skipped the question along with the drain.

**Fix.** After draining a host that has a member, the command waits up to 15 s for a majority that is healthy without it, and otherwise exits 1 and says what powering off would cost.
The host stays drained, so one host can still serve alone. A dry run lists it as a blocker, and a resumed roll always asks.

**Tests.** `TestADrainDoesNotCostTheStoreItsMajorityUnawares` and `TestAResumedRollLeavesTheStoreItsMajority` fail without the fix.

**Not chosen.** Failing while the other member's host is drained but on, for all gateways but one may be drained; or for a store of one or two, which could never be patched. Both get a warning.

**Cost.** One more read for each drain. On a member's host, every member must be in `--store`, and the check takes 2 s if one is silent.

**Review.** With members on three of four gateways, all three were drained in turn, and each drain exited 0. So did one straight after a member's host came back, with its disk or without.
With one member's host off, the next drain exited 1, as it should.

## W15b: while a member rejoins

**Found by:** a tester of the operator's tools. A member that comes back empty has its old self removed first. For those seconds a store of three passed for one of two, which can never spare a member. So a drain only warned and exited 0, and powering that host off took the majority.

**Fix.** The store's size is at least the number of endpoints in `store`. `TestAStoreOfThreeIsNotTakenForOneOfTwoWhileAMemberRejoins` fails without that. **Cost.** A small store that is named by three addresses makes its hosts' drains exit 1.
