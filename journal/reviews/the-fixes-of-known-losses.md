# A second reading of the fixes for V13b, V32, V57, V5f, K19g and P40

By a model that wrote none of them. It did write the repairs that followed, which nobody else has read.

## The arguments

| claim | verdict |
|---|---|
| A reading that follows a stray segment makes its reset right | Agreed. It needs only the order of two events on one host. |
| No gateway can stop all sending after a hidden pause | Agreed, since replies leave it directly and the pause may follow its last check. |
| A client that finds no room may wait for its next try | Not agreed: that broke P15. [Mended](../bugs/V31-V57-F3e-what-a-node-cannot-know.md). |
| The rest of V13b cannot be fixed | Not agreed. The library alone cannot, but its own entry shows that the agent could hold the backlog. So it stays an open bug, and is no limit. |

## The changed tests

| test | verdict |
|---|---|
| The simulation's `wasBlamed`, H2, Q8, `relaytest`'s Yields, the old command after a raise, and the proxy's checks | Stricter. Q8's five minutes apply only to the new round with no limit, and the old round is kept. |
| `TestAHiddenPauseEndsTheRightToReset` | As strict, together with the new test of bare resets, which no longer depend on a clock. |
| H30b's | It shows the same bug, in the queue that still overwrites. |
| `ExpectResets` | As strict: each client must still be reset with no byte first, and the deadlines now run together. |
| `TestABacklogThatAWorkerLeavesIsSentOnce` | As strict for the handoff. Its old order now waits in the listener's `Close`, which is the change that the changelog states. |
| P40's | Stricter, and it is what the promise says. |
| V5f's, and V32's two | They must now pass, and check more than before. |
| V13b's expected failure | Rightly narrower. The case of a late write is an expected failure again. |

The repairs changed two more. `TestAnOrderlyExitLosesNoParkedBacklog`'s late write now closes the listener again. In `routing`, the case in which all probes are dropped doubts only until every front has listened.

## The simulation's excuse in `noteGreeting`

In seed 1729382256910271136 a gateway is declared dead, the store loses that, and it rejoins. It answers a SYN, which needs no lease, acknowledges nothing, and retires 8 ms later. That is what any dead gateway may do, and the promises now say so.
The excuse was wider than that case: it would also have covered a client that such a gateway had served. It is gone. `excuseGreeted` covers only a client that has had nothing but the SYN-ACK, and every suite passes with that at 50,000 schedules.
