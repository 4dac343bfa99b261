# H13: a drain did not name the stopped worker that blocked it

**Found by:** H13, the review of 10ca791; H13b, the ninth check of the promises.

**How it showed.** The drain said that stragglers had not yielded in time, named no process, and told the operator to check the targets' agents, which were well.

**Cause.** Reasons were only counted. And a stuck straggler is asked for again and again, so some follow-up was always open, and its peer was blamed.

**Fix.** Each reason names one straggler, by client, port and process; for one that no worker has reported, by the processes that listen on its port.
A follow-up's peer is blamed only if it has gone silent, or has not acknowledged a commit.

**Test.** `TestAStuckStragglerIsNamedAndItsOwnerIsBlamedOnlyIfSilent`. **Cost.** None.

**Review.** On a lab, a drain named the client, port and process of a stopped worker, of one with too much unsent, and of a closed listener that held a reset socket. It blamed no agent.

## H13b: not while a handoff is open

[The ninth check](../reviews/promise-check-9.md) stopped a worker, restarted its agent, and ran `drain --within 5s`. The drain's error named only the healthy process, though `waiting_for` and the log named the stopped one.
`drainGateway.State` looked for such workers only while no handoff is open, and the error is made from the last look alone. Another straggler was being asked for again and again; that its follow-up was open at the deadline is inferred.

**Fix.** It looks during handoffs too, but then only once a second. To keep the last names would not do, since there may be no moment without a handoff.

**Test.** `TestAStoppedWorkerIsNamedThoughAHandoffIsOpen` fails without it. **Cost.** At the end of a drain that has sockets with no worker, one freeze a second may be longer by a listing of the Unix sockets. That was not timed. A name may be a second out of date.
