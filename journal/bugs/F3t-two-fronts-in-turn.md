# F3t: resets come late when two fronts go off in turn

**Found by** an outside checker, on twenty hosts that were each a gateway and a front, with a grace period of 6 s. One host lost its power, and the planner's host 1.5 s later.

| the second host went | it was marked unheard after | its clients were reset after |
|---|---|---|
| 1.5 s after the first | 2.8 s | 12.6 s, where 11 s are promised |
| at the same instant as two others | 1.4 s | the same time as theirs |

**Cause.** A front's report stays in the store for about 3 s after its host has gone, and says that it hears the host's own gateway. The others pass over such a report unless it names a lost front,
since a front that was only cut from them would have named them (`areLeftOver`). This one named the first host. So they waited for it to go, and counted that time as a sign of the gateway's life.
That reading of the code fits both runs that had the delay, and `TestAMarkDoesNotWaitForTheReportOfTheSecondFrontToGoOff` shows the wait.

**Why it is open.** The rule should ask whether the report names the front that reads it. But the same rule dates the grace period, so a mistake could declare a live gateway dead, and the bug costs at most 3 s.
That change needs the simulation's full run, for which there was no time before the release.
