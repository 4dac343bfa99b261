# X43: a reload that removes or widens a listener of the edge can block drains

**Found by:** a tester of the edge.

**How it showed.** An unused listener was removed everywhere, and one edge restarted. Nobody could drain to that gateway: "it has no worker for port 8002".
After a change from one VIP to every address, the old pairs moved nowhere.

**Cause.** A removed listener stays open, so that other gateways' pairs can still come to it, and the agent asks a target for every port that has a listener.
A listener at one VIP and one at every address are two services.

**Fix.** A worker can now say that a listener is a former one, in its `Ready`. It still takes pairs, but no drain or roll asks for its port, and its own pairs may go to any listener at their address. An older agent ignores that.
A listener that a reload narrows to one VIP is now kept like a removed one, for the pairs at the others.

**Tests.** `workers_former_test.go`, and `TestAReloadThatWidensAndRemovesListenersBlocksNoDrain` on a fleet. The test that was expected to fail wanted the listener closed, which would strand other gateways' pairs.

**Cost.** One field in the worker's protocol, and one in a gateway's status. The pairs of a removed port still cannot go to an edge that has restarted without it.
