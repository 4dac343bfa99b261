# Kubernetes: a finalizer holds `kubectl drain`

**The problem.** `kubectl drain` skips DaemonSets, so with the daemons in those it exited 0 and every client of that node was lost. A first trial chart had a guard pod whose `preStop` drained. It kept its clients, but every pod had the authority's key, nothing watched Services, and a failed drain passed for a good one once the grace period was over: with 60 s, 214 clients of 600 were lost.

| question | chosen | why not the other |
|---|---|---|
| what holds an eviction | a finalizer on the guard, which the controller removes once the agent has confirmed the drain | A hook or a long grace period yields to `--grace-period`, which autoscalers set. A budget that refuses the eviction would need the cordon to start the drain, and people cordon for other reasons. The cost is a hook at uninstall, or the guards would never go |
| who drains | the controller after an eviction, and the guard in a shutdown. The guard tells them apart by its own `deletionTimestamp` | They differ: a shutdown takes a target that lacks a port, and an eviction must not. The first design had guards find each other by a lock, so that a rollout would drain nothing. The timestamp does that too |
| whose order | a shutdown's, which the next guard lifts | With an operator's, an uncordon would have to undo a real operator's drain as well |
| one Deployment of guards, or one for each node | one for each node | With one, a pending guard could not wait for its own node, and a rollout could not put the new guard beside the old |
| what places the daemons | the controller's own label, after the guard is bound, and until the drain is over | With the user's label, taking it off would stop the agent and the edge together, with clients on them. And a node could take clients before anything held its drain |
| who watches Services | the controller, which publishes one Secret | An edge that read Secrets could read the authority's key, since no role can leave one out. Edges would also disagree about which settings were the last good ones. The cost is that endpoints are stale while both controllers are away, and a limit of 1 MiB |
| who judges an annotation | `relay-edge --check`, for each Service alone | A reload takes all or nothing, so one Service's mistake would stop every other's changes |
| the store | three members of `relay store`, each behind a Service, with no disks | A stock etcd knows no roles or revocations (V46). One member was built first, and passed: but if its node loses power, a StatefulSet does not replace it, and failover waits. Three took one flag, `--listen` |
| an overlay | refused at the start; or legs go to node ports, with `externalTrafficPolicy: Local` | A rule that sends legs by the router needs the router to reach the pods, which an overlay exists to avoid. The backend's own node sees both directions, so its NAT does no harm |
| a backend on an edge node | is left out, with an Event; and a node that has one is not admitted | Policy rules can send its legs round by the router, and that worked in the trial. But they move the host's `local` rule, and the node's drain evicts that pod anyway |
| marks | only the four that sockets set have changed | The others pass from one program of the gate to another, and no firewall sees them. Changing those would have had old and new programs misread each other's clones during an upgrade |
| the module | in `go.work`, importing the server's `admin` and `pki` | Outside it, the usual targets would each need a second command. client-go moved one version, gorilla/websocket, which is excluded, and a test watches for more |

## Replacing the node's pod left dials without an agent

The trial had counted only whether clients were lost, and none was. With new clients' waits printed, a rollout of the DaemonSet showed a p99 of 4.7 s and a longest of 5.3 s. The kubelet takes that long from one pod to the next. A dial waits 5 s for its agent and then leaves from the host, so such a client could never move, and would block the node's next drain.

| | new clients' longest wait, on four cores |
|---|---|
| delete the pod, then create the next | 5.3 s |
| the next pod starts first, and each daemon is passed by a lock | 2.2 s, which is the agent's own start |
| the same, when the new agent exits at once and the kubelet restarts it | 5.0 s: it took the turn twice in a row |
| a daemon keeps its turn for 10 s | 3.0 s, beside an emulator that took half of those cores |

The old pod stands by, so an upgrade whose agent cannot start leaves the old one running, and stops at that node. On a starved node the agent's start can still near 5 s: 4.9 s was seen beside that emulator. Loading the programs before taking the turn would end that, and needs a change to the agent.

## All 600 clients were lost once, by the lab

After a node's boot, every client timed out, and every gateway was well. The first guess was the restarts of BIRD, but the router had all three routes. Its bridge had the MAC address of that node's new port: a bridge with no address of its own takes its lowest port's. So one boot in eight changed the router's address under every node. The bridge now has its own.

## The capture called a sound leg behind

"A new sender acknowledged less than the old one had", for two legs whose numbers were equal. The checker was written for servers, whose every segment acknowledges something. A leg that is seen from its SYN begins with a zero, which is ahead of half of all numbers. The probe now gives a SYN the number that follows it, and a test shows that a leg which really is behind still fails.

## A stock kernel had no `ip_tables`

The lab's host has it loaded. In an emulated guest with Debian's 6.12 and cgroup v2 alone, the agent refused to start without it, since the units' `modprobe@` had no counterpart. The init container now runs the host's `modprobe`, which was checked by itself in that guest. The whole chart was too slow there to be tried again.

## A node that was deleted as it lost power stayed for minutes

The controller drains a deleted Node first, since its host may still run. This one had yet to be missed, so that drain began, and went on trying after the gateway was dead. Its front stayed in the fleet meanwhile, and other drains wait for a front that is silent. That drain now stops once the gateway is down.

## What a plan costs

Ten Services take 0.5 ms with 10 pods, and 46 ms and 377 KB with 10,000 (`BenchmarkMake`, on busy cores). So the Secret's 1 MiB ends at about 25,000 pods' ports. Every change of an endpoint rewrites it whole.

## Not done

A controller that stops between removing a node and revoking its certificate does not revoke it later. Nothing takes a former edge node's gate and local routes away but a reboot.

Go servers as ordinary pods, with the agent as a sidecar. Calico and Cilium, whose marks overlap Relay's high half. IPv6. A user's own etcd. The edge's metrics, whose port two pods cannot share in a rollout. The edge's routes and client certificates as annotations.
