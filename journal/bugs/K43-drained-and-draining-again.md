# K43: a drain of several exited 0 while one host had clients again

**Found by:** a tester of 923ab93b.

**How it showed.** gw1 was done early, was undrained, got clients, and began a slow second drain. When gw2 was done, the first command said that both could be powered off.

**Cause.** Its last look asked only whether somebody had ordered each host's drain.

**Fix.** It also asks whether each is drained.

**Test.** `TestADrainOfSeveralFailsIfOneIsBeingDrainedAfresh`.
