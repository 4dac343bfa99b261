# K22: a pacing limit outlived its agent

**Found by:** not recorded; the review of 10ca791 listed it from the record.

**How it showed.** If an agent died within eight round trips of a move, a BBR connection stayed limited to the rate that it had then.

**Cause.** Only a timer in the agent lifted the limit, and the next agent has no descriptor for the socket.

**Fix.** A worker that loses its link lifts the limit from each of its sockets that has been in a handoff, if it bears the mark (`internal/brake`). It does not wait for the next agent.

**Test.** `TestABrakeDoesNotOutliveItsAgent`, which has moved to the library.

**Cost.** One call for each such socket when a link is lost. A worker needs the new library. One in 1,024 of the limits that an application could set looks like the mark, and is lifted too, as a move already did.

**Review.** Against a scripted agent, the smallest brake and one beyond 32 bits were lifted, also at a second loss of the link. No real agent was killed.
By reading, a socket whose agent dies before its first verdict is activated again by the next, which lifts the brake.
