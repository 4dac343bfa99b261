# Z14: `relay dead` took no report for a report of silence

**Found by** a model that stopped the daemons of a gateway and of the fronts. Their kernels served every client, `relay dead` exited 0, and those were all reset.

**Cause.** The command asked only that no front's report heard the gateway. With no report at all, that is true.

**Fix.** Some front must say that it finds the gateway silent. One with no report in the store is asked directly. While any has none, the gateway's host must also be silent to the command: a reset from the agent's port shows that it is on.

| option | why not |
|---|---|
| Every front must answer | The command is the remedy for a front that cannot confirm a death, and a host that is off may have been a front |
| One front must answer, always | When all the hosts of a small fleet are off, none can. So fronts on gateways that are named, or dead, are excused |
| That excuse alone | With every daemon stopped, `relay status` shows all as down, and an operator may name them all. Hence the connection |
| A reset always refuses | A host that has rebooted without its agent has lost its clients. If every front misses its gate, that is enough |

**A wrong step.** A front that was asked directly, and did not name the gateway, at first counted as hearing it. That was the same mistake turned round: a front that has lost the store may still think it drained, and never ask.
A second reader showed that a host which was off could then not be declared dead. Such a front now gives way to one that misses it.

**Tests.** `TestADeathNeedsSomebodysWordThatTheGatewayIsSilent`, `TestNobodyIsDeclaredDeadOnlyBecauseEveryDaemonIsStopped`.

**Cost.** If the fronts have hosts of their own and all are off, nobody can be declared dead until one is back. No client can be reset until then either. Each try takes up to a second more while a front has no report.
