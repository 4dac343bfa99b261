# The planner's changed tests: a second reading

These verdicts are a model's second reading. It wrote neither the planner nor the changes.

| test | change | as strict? |
|---|---|---|
| `TestASuccessorTakesTheShareOfOneThatDoesNot` | expects a bypass first; the share could come about 11 s after the mark, where it had to come in 7.2 s | Stricter in safety, since nothing is taken while the bypassed gateway may reset. **Looser in time, and not restored.** With the 7.2 s put back it fails: the share comes after 8.1 s, since the bypass adds a wait of 1.45 s for the proof to run out. That wait is needed, and the promise is 15 s. In a lab, each successor that failed cost 4.7 s. |
| `TestWhoInherits`, an absent target | nobody inherits until it is bypassed | yes. Before, the absent target was named, but had no agent to claim anything. The next case still has a third inherit. |
| `TestABypassedTargetKeepsItsPlaceWhileItMayStillReset` | the same | yes: no other gateway may inherit, as before |
| `TestABucketThatMayHaveMovedIsAdoptedByItsTargetAlone` | the target's agent is now present | yes for who adopts. That an absent target keeps its place is left to the two above. |
| `TestABucketThatItsOwnerWasMovingOnIsTakenByOneGateway` | one call for all gateways | yes; it now rules out every bystander |
| `TestNoSurvivorOfALostThirdIsMuchFullerThanTheRest`, and the tests of turns and shares | replaced by `deal_test.go` | stricter: 1.05 times the mean, where it was 1.6 |
| `TestACommitAmongTheMembersIsKeptUntilItsTargetReadsItOrDies`, `TestAGatewayCannotMissItsMark`, `TestNobodyInheritsWhileAGatewayIsMissing` | ask the planner's types | yes |
| `TestACensusIsGoodForOneInheritance`, `TestOnlySharesAreInheritedFromTheSameCensus` | replaced by `TestWhatVoidsAShare` | **no.** Its second planner ran before the first had begun, so no test of the store's plans failed when a share lost the condition on its planner's token. `TestAPlannerThatWasPausedInMidDealCannotDealABucketAgain` now does. |
| the simulation's floors and mutations | three floors and eight mutations more; those of deleted code are gone | yes |

## The doctor did not know of a new path

Gateways of a fleet of over 16 now call the fronts' TCP port 7405, which 0.2.0 did not tell anybody to open to them. With that port blocked in a lab of 20, failover worked, since agents answer in the fronts' place.
But `relay doctor` on a gateway found nothing wrong, for it judged only the replies of its own role, and the guide to upgrading did not name the port. The doctor now warns, and does not fail, since only time is lost.
