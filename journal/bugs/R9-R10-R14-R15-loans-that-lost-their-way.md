# R9, R10, R14 and R15: a loan lacked rules that a drain has

**Found by:** testers of 6ddb613d, and for R15 a review of its design.

| how it showed | cause | fix | test |
|---|---|---|---|
| R9: a `move` waited 35 s for a pinned connection. A port's last worker retired meanwhile, and its 189 clients were closed | nothing was lent while any operation ran | a move that has given nothing away for 2 s gives way | `TestAMoveThatOnlyWaitsGivesWayToALoan` |
| R10: half of a loan went to a gateway that refused the state. About 150 of 900 clients ended with their worker | only a drain had refused buckets passed on, or remembered a refusal | the lender runs the drain's detour for as long as the loan lasts. That alone left 10 clients, whose buckets were refused whole, so it also keeps one record of its borrowers | `TestALoanGoesRoundABorrowerThatRefusesItsConnections`, `TestALoanChoosesAgainIfABorrowerRefusesWholeBuckets` |
| R14: a borrower was drained, and the lender never got that share back | it asked the gateway that its gate forwarded to, which answered "done" | if a request brings nothing back, it reads the owners from the store | `TestALoanIsTakenBackFromWhoeverHasIt` |
| R15: a drain failed before it had changed anything, and the loan was forgotten | the request erased it | only a change of mode does | `TestADrainThatChangesNothingLeavesALoan` |

**Cost.** The move that gives way exits 1, and must be run again. To run both at once was the other choice, but they share one plan and one set of accounts.
Reading the owners takes megabytes in a large fleet, so it is done only when a borrower returns nothing, and once in 5 s at most.
