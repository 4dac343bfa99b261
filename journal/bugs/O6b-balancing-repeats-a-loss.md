# O6b: automatic moves repeated one that had cut clients off

**Found by** a tester, a model that wrote none of this.

**How it showed.** One gateway's server panicked on resumed connections. Each move to it was stopped, and automatic balancing tried again every 3 s: 1,927 of 4,000 clients were cut off.
A gateway whose last worker was retiring did the same with its loans.

**Cause.** Only a refill remembered such a loss, and only one on the source.

**Fix.** A gateway remembers each target that has cut its clients off, until an operator asks it for a move or that target reboots. Neither the balancer nor a loan with connections goes there.
Nor does the balancer move anything once its own servers have closed connections. The same run now loses 260.

**Test.** `TestOnlyAnOperatorRepeatsAnAutomaticMoveThatCutClientsOff`.

**Cost.** A worker that crashes just after an arrival stops balancing between those two gateways too. Each source finds out for itself, and again after its agent restarts.
