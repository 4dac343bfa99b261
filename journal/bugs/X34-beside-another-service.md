# X34: a last worker beside another service

**Problem.** A port's last worker retires, as `relay-edge` does on SIGTERM, while another process still listens on another port. No worker here can take its clients, and the gateway lends nothing.
The edge used to reset its pairs after a minute. It now serves them until they end, unless `stop-timeout` is set, and its unit waits (`TestAStopResetsNobodyUnlessItIsGivenALimit`).
The cost is that the port takes no new client until another worker starts.

**Cause.** A bucket has clients of every port. `Node.Leaving` lets the buckets go only if no process stays.

**Options.** The first was built, and the second was not.

- [Lend the buckets all the same](../patches/X34-lending-anyway.patch). The core then lets them go, and `TestALastWorkerIsLeavingOnceItHasRetiredOnePort` fails, rightly: to stop one service would then move all of another's clients, with no command.
  And a gateway that had given up a service on purpose would be emptied of the rest.
- Move only that port's connections, and keep the buckets. The protocol moves a connection only with its bucket or to its bucket's owner, so this needs a new kind of handoff,
  and it leaves the [split buckets](H1-a-sick-target.md) that were tried and not kept.

**No fix keeps the promises.** Nothing may move without a command (P39), unless its gateway has no worker at all. This one has, so either option breaks that, and so would any other that moves these clients.

**Test.** `TestAPortsLastWorkerCanLeaveBesideAnotherService` is expected to fail. It checks the core's decision, not the edge's reset.

**Since then,** X34 was closed by [the rule that a gateway has buckets only while it can serve every port](../decisions/buckets-only-while-it-can-serve.md), which restates P39.
