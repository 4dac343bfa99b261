# V5d: a drain exited 0 though a target's worker had died with its connections

**Found by:** a tester of 9481d928, who killed a target's worker between its vote and the commit. 16 of 40 clients were cut off, and the drain said that all had moved.

**Cause.** At the commit the target noted an arrival only for the workers that it still had. One that had just gone had none, so its death was not counted.

**Fix.** The target remembers its adopters at the vote. One whose link has ended by the commit is looked for like any that goes just after it, and the drain fails if it has died.
Its connections still end, as any crashed worker's do.

**Test.** `TestASourceHearsOfAWorkerThatDiedBetweenTheVoteAndTheCommit`.

## V5f: another worker could have served them

That worker had read nothing of those connections, and the agent still had their sockets. But it had dropped their cargo, and gave its verdicts only to the adopters.

**Fix** (`target_orphans.go`). The agent keeps the cargo until the verdict. Once an adopter's beacon is out, which shows that its process has died and not only its link, its loans are offered to other workers.
A commit that comes meanwhile waits for their answers, for 60 ms at most. Loans that nobody takes end and are counted, as before.

**The design that lost** offered them after the commit, which needed a new state for a restarting agent to recover. Putting the activation off looks to every other party like a slow `Decision`, which the protocol already allows.

**What it does not cover.** A worker whose link ends only after the agent has sent its verdict may have begun to serve, so those connections end as any crashed worker's do. So do those of a gateway that has no other worker with room.

**Tests.** `target_orphans_test.go`, and `TestAnotherWorkerTakesWhatAnAdopterDiedWithBeforeTheCommit` on a fleet. The simulation now searches for survivors too.
