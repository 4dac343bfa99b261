# H8: a target that failed before its vote froze a follow-up's clients

**Found by:** the review of 10ca791.

**How it showed.** A bucket's owner lost its agent while it restored stragglers. Their holder aborted, and yet 24 of 24 clients
had no answer until that agent was back.

**Cause.** Their packets pass through the owner's gate, which held them from the Prepare on. Only its agent can end a hold.

**Fix.** The gate goes on forwarding until the vote. That fences the dormant sockets just as well, and the holder holds the packets
meanwhile. A new agent destroys any socket that it finds behind a forwarded flow.

**Test.** `TestATargetThatFailsBeforeItsVoteFreezesNoStraggler`, and two new lines for `make mutate`.

**What is left.** From the vote on, the owner must hold: if it forwarded, a committed source would send the packets straight back.
So an agent that fails once it has begun to vote still stalls those clients until it restarts.

**Cost.** The routes are written just before the vote, and not while the workers adopt.

**Review.** A second engineer read the change for a moment with two senders, and found none: a forwarded flow is fenced, and the hold is written before the vote is sent.
100,000 fresh schedules, from seed 731000000, held.
