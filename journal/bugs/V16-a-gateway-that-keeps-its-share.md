# V16, V16b: a gateway keeps new clients that it cannot serve

## V16b, fixed

**Found by** a model, by reading. A gateway whose drain had failed may still have buckets. If it then lost its last worker it lent none, and their new clients were refused.

**Cause.** `Drainer.Lend` acted only while the gateway was serving.

**Fix.** It also lends while it is left draining with no drain running. It takes nothing back, since it was meant to be empty.

**Test.** `TestAGatewayThatIsLeftDrainingWithNoWorkerLendsItsBuckets`.

## V16, open: its fix was undone

**Found by** the audit. A gateway lends its buckets only if it has no worker. It keeps them if its workers are hung or full, it has lost one service of several, or its proxy has no backend.

**What was built.** [The agent polled its workers, and lent its buckets once none had answered for 10 s](../patches/V16-lending-when-hung.patch). On a fleet, 100 new clients were then served, and nobody was lost when the workers woke.

**What broke.**

- A tester stopped a gateway's workers for 20 s. When they woke, all their clients moved to the borrowers and back, with no command. Relay promises that this happens only to a gateway with no worker.
  Holding those stragglers would not be enough: either the newcomers move unasked when the buckets return, or the buckets stay [split for good](H1-a-sick-target.md).
- Each answer to the poll made a worker trusted for a while, so a drain just after a hang took it for well. That one could have been mended.

**A second attempt** moves no connection: [a gateway with a service that is lost, hung or full lends only its empty buckets](../patches/V16-lending-empty-buckets.patch). It helps only a gateway that is nearly idle.
Each figure is one run with two gateways, and gives the buckets that the sick one kept, of 2,048.

| clients in the fleet | one service of two is killed | it is stopped |
|--:|--:|--:|
| 200 | 89 | 110 |
| 8,000 | 1,733 | 1,754 |

Full workers were not run, since such a gateway has even fewer empty buckets. Nothing was built for a proxy with no backend: it could only report its service as lost, which leads here.

**Test.** `TestAGatewayWhoseWorkersStayHungOrFullGivesUpItsNewClients` is expected to fail.

**Since then,** V16 was closed by [the rule that a gateway has buckets only while it can serve every port](../decisions/buckets-only-while-it-can-serve.md), which restates P39.
