# Changed tests, the fifth time

The [rule](changed-tests.md) is the same. These are the changes from e33ec54 to 466cba0 that had had no second reader. This was written by someone who made none of them.
Each test was run. "Planted" means that a fault was put in, and the test was seen to fail.

## Looser, and now mended

| test | what was lost | now |
|---|---|---|
| `monitoredBy` (93ef332) | The product began to ask for a second page, and the slow stand-in served that one at once. So it hid [a bug](../bugs/L2-log-power-loss.md): a slow port's "no" never counted. | Both pages are slow. It failed so, and the system was fixed. |
| the upgrade's `pins` (5344a2f) | The links that watch binds are rightly replaced, so their IDs are not compared. But then nothing noticed if one was gone. | Each must still be there, with a new program. Planted: an agent that only unpins them. |

## As strict, or stricter

| test | what changed | verdict |
|---|---|---|
| `TestACopyForAnEndedStragglersTupleDrawsNoReset` ([T8](../bugs/T8-a-close-that-a-child-delayed.md)) | It waits for its first reset to be fenced. | Stricter. That reset has another counter than the one that it awaits later, so it cannot stand in for it. |
| `TestANewerTimeWaitBeatsTheOwnersAbandonedConnection` (2719946) | Its owner raises its claim first. | As strict, for an owner that has been away. Planted: no TIME_WAIT wins; none wins against a gateway that was ever a successor. The old setup now has the opposite answer, on purpose, and a test of its own. By reading, it needs a holder that takes a new client after it has been succeeded, and with no later claim. |
| `TestConnectionsThatHaveEndedKeepNoBucketFromMoving` (1800f92) | It replaced its opposite, which tested X15's fix, when that was undone. | Right. It fails with that fix put back. X15's own test is as it was at e33ec54. |
| `TestAnAgentThatCrashesAsItTakesConnectionsOver` (181e371) | L8d's case first waits for an empty store, and looks at what the dead agent left. It has a second case. | As strict. Nothing is excused outside those cases. Run as a control: if the link is stored before the kill, the bug does not show. |
| `TestALogThatOtherHostsMayReachNeedsASecret` (02f98ff, 4b8e3ff) | Its name and its error, as the token became a secret. It has three more addresses. | Stricter. Planted: such a log is left open. |
| `TestABackboneThatOtherHostsMayReachNeedsASecret` (02f98ff) | It replaced two of Tidewater's. | As strict, since one is back (d00c569), and S6's moved to the lab. The same fault fails it. |

## Chaos, after W42

A tester who wrote none of it read the judge's last change (87f34c32), and found it at least as strict as the one before. It could fail a good run only by about a second, in cases for which the tester found no ordinary example.
But a death now comes 3 s later, and the long faults had not grown. So 38% of them outlasted the verdict, where 68% used to. As that tester proposed, they now last 8 to 18 s past the grace period, not 5 to 15.
