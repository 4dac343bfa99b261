# W18c: an agent that was stopping took itself for empty

**Found by:** the sixth check of the promises, in chaos's logs.

**How it showed.** Chaos's logs had `moved=-846`. With the workers paused and SIGTERM after 3 s, a move that had 40 left logged `the move finished`,
and a drain that had 37 went on to wait for the fronts. Both commands exited 1, but only because they lost their connection to the agent first.

**Cause.** A stopping agent answers every question with zero, which an operation took for an empty gateway.

**Fix.** Operations keep the last state that a running agent gave (`drain/stopping.go`), and none succeeds once the agent is stopping.

**Test.** `TestAMoveFailsIfItsAgentStops`, which was an expected failure, with its assertion unchanged.

**Cost.** An operation that finishes just as its agent stops says that it failed.

**Review.** Undone, its test fails. By reading, the agent answers with zero only once the very context that operations watch has ended, so no zero can be kept. Nothing was found.
