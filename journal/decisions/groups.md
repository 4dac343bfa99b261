# Groups

## The problem

A proxy's client and its connection to a backend, a leg, must move together. The core left, refused and placed sockets one by one.
A prototype without groups split 41 pairs in two drains.

## Options

Only the choices were built. The others were judged by reading, or from the prototype.

| question | chosen | instead of |
|---|---|---|
| What is lent | One loan for the group: one Yield, snapshot, Adopt and verdict. `borrow`, `offerTo` and `serve` take nothing less. | Two loans that are coupled, as in the prototype. Each path that gives one up must remember the other, and its recovery did not. |
| Its name | Its first socket, so a group of one is unchanged in every message. When the client is closed, the next socket is first. | A number of its own, which workers and agents of the last release lack. Or keeping a closed client's descriptor, which would keep its tuple's next connection from moving. |
| A leg that is connecting | The agent keeps it until it is established, and the group is not asked for meanwhile. | Giving it to the worker at once. Each move would then freeze the client to find that the leg cannot be dumped, and a collision could not be retried on another port. |
| A dial in a quiet bucket | Allowed, and marked `Unsure`. | Refusing it. After a crash every client of those buckets connects again, and none of them could ever move. |
| The tuple | The rows in turn, past all that the ledger has. With none free, the oldest TIME_WAIT of at least 3 s. | The lowest free row, which would meet the backend's own TIME_WAIT each time. |
| On the wire | A group's flows end to end in the old field. | A new field, which the last release would ignore: it would take the client and lose the leg. Now it refuses the message. |

## What the simulation found

A backend is judged as a client is, and `WholeGroups` checks at each verdict that no socket is missing. Each bucket has three rows, so that dials collide.

The first 1,966 schedules had 4 failures; the three that were traced had one cause. A worker was asked for a group, closed its client, and then lent the leg under the
group's new name. The verdict named the old one, so the leg stayed suspended for ever. My guess had been that the agent's check of the
lent sockets was enough. The rule now is that closing the first socket withdraws an unanswered Yield. With it all four passed, and so did 35,400 schedules.

## Costs and limits

- A backend that does not answer keeps its client from moving for up to 10 s, and holds a descriptor of the agent's. Dials get half of those at most.
- One socket that has ended or cannot be dumped makes stragglers of its whole group.
- If a group is suspended when a failover takes one of its tuples, a new agent lets go of all of it. It cannot tell that from a discard that was cut short.
- The simulation takes a collision at the backend to be harmless. That is the gate's to ensure.
- Each connection costs the agent two more small allocations. That was not measured.
