# Two gaps where the store is missing

## A target that cannot reach the store

It went on admitting. Its handoffs committed, and their clients were served, but it could not store its claims. So no front heard of them, the source had to
go on forwarding, and the drain failed after 35 s without naming anybody.

| option | |
|---|---|
| it refuses once the store has been silent for 5 s | built, but not enough: a drain gives it a share in the first of those seconds |
| it refuses sooner | any limit under a request's 2 s would close every gateway in an election |
| it writes to the store before each vote | puts the store inside the freeze |
| **it reads the store when a source probes it** | built. One read for each target and round, outside any freeze |
| fronts steer by the source's record of the commit | not built. The source is about to be powered off, and its record would have to outlive it |

A target that loses the store between the probe and its write still holds the drain up. The drain now names it, and ends by itself once the store is back.

## A drained gateway that boots into a wiped store

It has no memory of its own, so it took whatever mode the store had for it: none, or that of the first daemon to arrive, however stale. It then served, while
an operator believed that its power could be cut.

| option | |
|---|---|
| keep the mode on its disk | a new file and flag, and a reimaged host has lost it |
| whoever boots during a restore comes back drained | a power cut that took the store and the gateways would leave nobody serving |
| a second barrier at the end of each drain | makes every drain slower, and does not stop a stale memory from arriving first |
| **it waits until every front has reminded the store** | chosen |

Every front knows, because it cannot pass the drain's barrier without having heard that the gateway is draining. A restore already waits for the fronts, so nothing
new can block. The gateway may come back `draining` rather than `drained`, if nobody heard the end; either way it is given nothing.
