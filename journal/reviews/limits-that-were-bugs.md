# Limits that were bugs

**Found by** a model that read the promises, the limits and the guides against [the list of promises](../../docs/reference/promise-list.md).
Each of these was written as an exception, though nobody had shown that [no fix is possible](what-cannot-be-fixed.md). They are now known issues. No new fix was tried.

| ID | breaks | cause | the test that is expected to fail |
|---|---|---|---|
| V13b | P24 | A [backlog](../bugs/V13-shutdown-forgot-a-backlog.md) is only in its worker's memory | `TestAllThatACrashedWorkerHadWrittenIsDelivered` |
| S12c | P104 | A sign that anybody can forge is [believed once](../bugs/cause-8-death-by-timer.md), so that fewer live gateways are declared dead | `TestAStrangersACKsPutNoDeathOff` |
| F3n | P10 | With no heartbeats only traffic renews a lease, so it lapses in a lull | `TestAnIdleGatewaySendsAtOnceThoughNoFrontHasADaemon` |
| V41b | P27, P57 | [Only the store](../bugs/V41-a-stopped-roll-and-a-wipe.md) knows which hosts a roll has patched | `TestAStoppedRollThatTheStoreLostPatchesNoHostAgain` |
| O25 | no promise, but a typing mistake stays for good | Nobody else may take a gateway's first buckets | `TestAGatewayThatInitNamedByMistakeCanBeRemoved` |
| W68c | P41 | The last release's daemon keeps no [order](../bugs/cause-5-whose-drain.md) | none: it needs that release, under systemd |
| T3c | P10, P62 | Only the agent puts a VIP back | none yet |
| V45b | P97 | A [forged handshake](../bugs/V45-a-forged-syn.md) that cannot move keeps its tuple | `TestAForgedSYNKeepsNoClientFromItsPortInAFloodedDrain` |

W68c and T3c rest on the documents, and were not reproduced. A service that starts while the agent is stopped has the cause of T3b, and is now in its line.

These stay as limits:

- A connection from a gateway to its own VIP holds up no drain. Both its ends go off with the host.
- After a failover, two sockets send on a port that was used again. They are two connections.
- `relay dead` takes the operator's word.
