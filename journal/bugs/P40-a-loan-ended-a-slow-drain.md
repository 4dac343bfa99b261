# P40: a loan ended a slow drain early

**The problem.** `--within D` promises at least half of D. To keep a retiring worker's clients from being cut off (29 and 83 of 600 were), such a drain dropped its pace for good once its gateway could not serve a port, and then returned at once.

**The rule.** A loan and a drain are two things, and each keeps its own promise. The drain's handoffs carry the loan out, with no pace, only while the gateway cannot serve. What is left when it can again keeps its turn. A drain that has lent does not end before half of D.

| option | verdict |
|---|---|
| Keep the pace, and lend nothing | It cut those clients off. |
| Lend the buckets, and pace the other ports' connections as stragglers | Not built. A connection follows its bucket (P39), and those clients would be forwarded for hours. |
| Stop the drain, lend, take back, and go on | Not built. Clients move three times, and a draining gateway takes no buckets. |
| The rule above | Chosen. |

The connections that a loan moves are not spread out, as with any loan. An operator who wants the empty host sooner cancels the drain, or gives another a `--deadline`.

**Tests.** `TestASlowDrainLendsAtOnceAndDoesNotEndEarly`, `TestADrainThatHasLentEndsInItsSecondHalf` and `TestWhatALoanLeavesKeepsItsTurn`.
