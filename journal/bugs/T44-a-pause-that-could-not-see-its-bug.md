# T44: the fault that exposes a missing fence could not see one

**Found by:** CI. `TestASourceThatIsNotFencedIsCaught/no-fence` said that one-sender was not reported broken, after 3,547 handoffs.

**Cause.** The test's tools. Its report said that the pauses had caught no connection between snapshot and decision, and each had waited its whole 5 s for one.
The planted bug opened the gate by writing the phase Aborted. `pause-source` passes over an aborted handoff, since that source may rightly send. So the pauses never helped this bug to show.
It was caught only if a source happened to acknowledge something in a freeze of about a millisecond.

**Fix.** The planted bug writes the phase Active, which the gate treats in the same way. The survey names an active handoff too, so `pause-source` now stops such a source, and searches the capture as it does for `no-freeze`.
A sound source is never active in a handoff of which another gateway has dormant copies, so no sound run is judged differently. The test, its load and its seed are unchanged.

**Test.** The same one. In two runs the pauses caught 27 and 19 connections, and each of those was reported.

**What is left.** Only about a third of those pauses found a handoff, so all six may still miss now and then, which leaves the old chance. With `no-freeze`, whose phase the fault watches for, they caught 316 connections. The fault could watch the targets for a dormant record instead of watching the source.
