# O7: a roll overrode a cancel

**Found by:** a tester of the operator's tools.

**How it showed.** `relay cancel` exited 0 for a roll's drain, and said that the gateway was serving. The roll drained it again, and ran its hook. That breaks P45.

**Cause.** The roll took every failure of a drain for trouble with its targets, and tried others.

**Fix.** A drain that is ended by `cancel` or `undrain`, of a gateway or of a front, fails with a code of its own. The roll stops at it, and so does the package's removal.

**Test.** `TestACancelledDrainStopsTheRoll`.

**Cost.** None. An agent of 63ae1b46 does not send that code, so stop such a roll with Ctrl-C.
