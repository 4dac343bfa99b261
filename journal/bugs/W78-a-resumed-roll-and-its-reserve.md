# W78: a resumed roll went below its reserve

**Found by:** a tester of the operator's tools.

**How it showed.** A hook failed, the operator undrained that host, and two others went out. Run again with `--reserve 2`, the roll drained that host, and left one of four serving. No client was lost. That breaks P56.

**Cause.** A roll took up its recorded turns without asking its plan, as if those hosts were still out.

**Fix.** A gateway that is serving again, and that the reserve cannot spare, waits for a new turn.

**Test.** `TestAResumedRollKeepsItsReserveIfItsHostIsServingAgain` fails without it.

**Cost.** None. The other limits, on fronts and load, are still not asked of a resumed turn; that is from reading.
