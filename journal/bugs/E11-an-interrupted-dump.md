# E11: an interrupted list of links or addresses was an error

**Found by:** a tester of 63ae1b46, by reading. It was not seen.

**Cause.** The kernel marks a dump as interrupted if a link or an address changes meanwhile. Three lists in a daemon's start took that for a failure.

**Fix.** They are taken again, as two others already were.

**Test.** `TestAnInterruptedDumpIsTakenAgain` covers only the repeat.
