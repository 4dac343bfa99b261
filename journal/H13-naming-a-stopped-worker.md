# H13: a drain did not name the stopped worker that blocked it

**How it showed.** The drain said that stragglers had not yielded in time, named no process, and told the operator to check the targets' agents, which were well.

**Cause.** Reasons were only counted. And a stuck straggler is asked for again and again, so some follow-up was always open, and its peer was blamed.

**Fix.** Each reason names one straggler, by client, port and process; for one that no worker has reported, by the processes that listen on its port.
A follow-up's peer is blamed only if it has gone silent, or has not acknowledged a commit.

**Test.** `TestAStuckStragglerIsNamedAndItsOwnerIsBlamedOnlyIfSilent`. **Cost.** None.

**Review.** On a lab, a drain named the client, port and process of a stopped worker, of one with too much unsent, and of a closed listener that held a reset socket. It blamed no agent.

## H13b, open: not while a handoff is open

[The ninth check](promise-check-9.md) stopped a worker, restarted its agent, and ran `drain --within 5s`. The drain's error named only the healthy process, though `waiting_for` and the log named the stopped one.
`drainGateway.State` looks for such workers only while no handoff is open, and the error is made from the last look alone. Another straggler was being asked for again and again; that its follow-up was open at the deadline is inferred.

`TestAStoppedWorkerIsNamedThoughAHandoffIsOpen` shows it. No fix has been tried. The drain could keep the last names that it saw.
