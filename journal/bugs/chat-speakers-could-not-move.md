# The chat's speakers could not move while its log was away

**Found by:** a tester of [A5](A5-the-chat-gave-up-on-its-log.md)'s fix.

**How it showed.** With the log paused, a drain failed after 35 s if any client had spoken. Nothing was lost.

**Cause.** The handler waited for the log, and did not look at `Moving`.

**Fix.** A move ends that wait, and the line travels with its ID. The next server asks the log whether it has it, and publishes it if not.

**Test.** `TestASpeakerMovesWhileTheLogDoesNotAnswer`.

**Cost.** One more goroutine for each member. A chat of 63ae1b46 refuses a state with such a line, so that member moves at a later try.

**Newcomers.** Another tester found the same for a client that connected in the outage, whose request waited for the log. After 5 s it now joins from the last line that its server has, so it may get a few earlier lines, and misses none (`TestANewcomerMovesWhileTheLogDoesNotAnswer`).
