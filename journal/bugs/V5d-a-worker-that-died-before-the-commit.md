# V5d: a drain exited 0 though a target's worker had died with its connections

**Found by:** a tester of 9481d928, who killed a target's worker between its vote and the commit. 16 of 40 clients were cut off, and the drain said that all had moved.

**Cause.** At the commit the target noted an arrival only for the workers that it still had. One that had just gone had none, so its death was not counted.

**Fix.** The target remembers its adopters at the vote. One whose link has ended by the commit is looked for like any that goes just after it, and the drain fails if it has died.
Its connections still end, as any crashed worker's do.

**Test.** `TestASourceHearsOfAWorkerThatDiedBetweenTheVoteAndTheCommit`.

**Open (V5f).** That worker had read nothing of them, so another could have served them. But `target.activate` gives its verdicts only to the adopters. `TestAClientOutlivesAWorkerThatDiedBeforeItWasToldToServeIt` is expected to fail. No fix has been tried.
