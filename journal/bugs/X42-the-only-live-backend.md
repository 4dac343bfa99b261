# X42: the edge left its only live backend for a dead one

**Found by:** a tester of the edge.

**How it showed.** One backend was stopped, and the other silent for 6 s. A third of the new clients were reset.

**Cause.** A dial is given up when its backend's checks fail. If it had lasted under 2 s it counted as a refusal, so there was no second round.

**Fix.** It counts as silence.

**Test.** `TestAClientGoesBackToASilentBackendIfTheOthersRefuse`.

**Cost.** None.
