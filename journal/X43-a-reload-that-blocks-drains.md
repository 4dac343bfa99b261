# X43: a reload that removes or widens a listener of the edge can block drains

**Found by:** a tester of the edge.

**How it showed.** An unused listener was removed everywhere, and one edge restarted. Nobody could drain to that gateway: "it has no worker for port 8002".
After a change from one VIP to every address, the old pairs moved nowhere.

**Cause.** A removed listener stays open, so that other gateways' pairs can still come to it, and the agent asks a target for every port that has a listener.
A listener at one VIP and one at every address are two services.

**Still open, with no attempt.** To close the listener would strand the others' pairs. A worker has no way to say that it takes old connections and wants no new ones, or that two listeners are one service.

**Test.** `TestARemovedListenerThatHasNoPairsIsNoService` is expected to fail. The second case has none.
