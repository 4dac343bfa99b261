# Y7: giving up a node's drain made `kubectl drain` exit 0, and two more on Kubernetes

**Found by:** a tester, on the chart in the project's own cluster, twice in two runs each.

**Giving up.** A drain could not finish, so the operator uncordoned the node, as the guide says. The waiting `kubectl drain n1 && poweroff` exited 0, and 100 of 100 clients were lost.
The controller let the evicted guard go once the next was ready, and kubectl waits only for that. It cannot be made to fail, so the guard now stays until some drain of that node has succeeded.
A guard that a rollout replaces must still go at once. An eviction is known by the condition that the API server sets, which holds though the controller was away. A plain deletion under a cordon gets an annotation.
The price is a pod that is listed as terminating. Two tests had demanded the old behaviour, and now demand this.

**A silent kubelet.** Draining a node that was not ready moved its clients to and fro for as long as that lasted, with stalls of 4 to 12 s. Its guard had been evicted and never signalled, so it lifted each of the controller's orders.
A guard now asks the API server whether it has been deleted before each undrain, and does nothing if it cannot tell. The test is `TestAGuardIsOnDutyOnlyWhileItKnowsThatItHasNotBeenEvicted`.

**A certificate that was five seconds early** was refused for an hour, since the controller remembered every answer of `relay-edge --check` for that long. A refusal is now remembered for 10 s.

**Open, from the same tester.**

- **Y8.** A node that comes back with an empty disk stays drained after its uncordon, since the order's author was on that disk. The controller could keep its own order on the Node.
- **Y9.** Patching one of the store's three nodes leaves two members on another, since they only prefer to be apart. Demanding it would stop a cluster with fewer nodes from starting, and so would a spread that counts tainted nodes.
- **Y10.** After every node has lost its power, the store is empty, no daemon that has booted recreates a fleet, and the controller founds one only once. It could found another, but `relay init` takes an agent's silence for the lack of a fleet. That is too weak for something that nobody asked for, so the agents must first be able to say that they have none.
