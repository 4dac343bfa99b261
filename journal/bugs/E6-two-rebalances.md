# E6: two rebalances at once overshot

**Found by:** a tester of 63ae1b46.

**How it showed.** Both exited 0, and left 155 connections against 445.

**Cause.** Each planned from the same counts. The agent ran one plan after the other.

**Fix.** A plan says how many connections had left the gateway when it was made. The agent refuses it if more have left since, and the command plans again, five times at most.
A lock in the store would not cover a command that was interrupted and run again, since the agent carries on without it.

**Test.** `TestRebalancesThatRunTogetherDoNotOvershoot`.

**Cost.** Three fields on the wire. An agent of 63ae1b46 ignores them, and can still overshoot.
