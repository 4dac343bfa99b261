# K61: a drain exits 0 though its target lacks an open port's server

**Found by:** a tester, a model, on the real programs.

**How it shows:** That server ran on one gateway and was stopped on the other. A dry run and a drain of the first exited 0, and then 20 of 20 new clients failed. With both running, none did.

**The cause:** `Services` in `server/internal/core/handoff/workers_fitness.go` lists only workers.

**Open.** No fix has been tried. One would list the listeners of open ports too. It has no test yet.

**Since then,** K61 was closed by [the rule that a gateway has buckets only while it can serve every port](../decisions/buckets-only-while-it-can-serve.md), which restates P39.
