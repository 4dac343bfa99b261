# H11: a daemon that kept restarting blocked failover

**Found by:** the review of 10ca791.

**How it showed.** A gateway lost power while one front's daemon, or one successor's agent, restarted every 2 s. New clients waited for as long as that went on.

**Cause.** A new daemon's empty report counted as hearing everybody. A new agent began its wait of 3 s again, and its share of the buckets was kept for it.

**Fix.** A daemon reports nothing until it has asked, and then lists as `Unsure` those that have never answered it. That gives way to a front that has found them silent.
An agent pins when it last saw the gateways change, and the next one waits only for the rest. A successor that has seen buckets go unclaimed for 3 s takes them. That is as safe as any inheritance, since the store lets only one through.

**Tests.** `TestAFrontsDaemonThatKeepsRestartingBlocksNoFailover`, `TestADaemonThatKeepsRestartingSpeaksOnlyForThoseThatAnswerIt`, `TestARestartedSuccessorWaitsOnlyForTheRest`, `TestASuccessorTakesTheShareOfOneThatDoesNot`.

**Cost.** A slow successor loses its share. A report and the agent's memo each have a new field.

**Left.** Such a front never sees a grace period end, so the death takes `relay dead`. So it does if the daemon is stopped.

**Review.** A second engineer froze a gateway, paused one successor and restarted another as they inherited, and then thawed it. Every bucket had one owner, and none of 200 connections was lost.
