# M3: closed sockets filled the agent

**Found by:** a tester of the limits.

**How it showed.** 12,000 clients a second connected to one gateway and closed. After a minute `status` counted 143,081 connections where the kernel had 4, and the agent grew by 3 MB a second.

**Cause.** A closed socket stays in the ledger until a sweep has asked the kernel about it. A sweep asked about 512, every 50 ms. It also went through every TIME_WAIT of the last two minutes, so more sweeps alone would have filled the loop.

**Fix.** Sockets that no sweep has looked at since they closed go first. While any is left over, the next sweep comes after 10 ms, and it grows to 2,048 if the backlog does. So a sweep stays short at usual rates, which matters because a freeze may wait behind it.
Once the list is longer than one sweep, a TIME_WAIT leaves it for a queue, and comes back when it is over.

We thought of one look for each close since the last sweep. A worker's crash would then have had one step look at all its sockets.

**Tests.** `TestSweepsKeepUpWithClientsThatComeAndGo`, at 12,000 and 100,000 a second in the core, and `TestTimeWaitsThatNoSweepLooksAtStillExpire`.
On the tester's fleet, at 12,000 a second, `status` counted 6 at most and the agent stayed at 100 MiB.

**Cost.** A look takes about 10 µs, and on a real link most sockets need two. So the agent spends a quarter of a core at 12,000 a second, where it used to fall behind instead. By that count its loop is full at about 40,000 a second, which we have not tried.
