# B14 to B18: legs left from the host though a tuple could be had

**Found by:** a stress test of the edge, and a reading of the RFCs that it must meet.

**The problem.** A leg from the host's own address pins its pair, so every later drain fails, and `--evict` resets that client. It was meant for a host with no agent or no free tuple.
But "no address" was the agent's answer to whatever stood in a dial's way, and the library obeyed the first such answer.

| ID | what stood in the way | pinned | now |
|---|---|---|---|
| B14 | A successor tried four rows, which its unheard owner had filled in the same order | 121 to 193 of 1,000 | It tries every row |
| B17 | The backend kept another gateway's TIME_WAITs on four rows running | 11 of 200 | The same |
| B15 | An ended pair from the same address and port had the tuple's place in the ledger | that client, after 10 s | The client that dials takes the place |
| B16 | One bound on dials for all backends, which a silent one used up | 100 of 100 | Dials queue by backend |
| B18 | The name's first address was of a family with no egress address | 20 of 20 | Every address is tried through the agent first |
| | A hung backend had left 15 closed legs on the pair | seen only by reading | The dial waits for one to end |
| | The bucket's tuples were being dialled, or had ended under 3 s ago | likewise | It waits for up to 10 s |
| | The agent was out of descriptors, or a client under `Stay` met its restart | likewise | It waits |

**The rule.** A dial that could have a tuple later waits for it. All five reproductions then had no pinned pair, and their drains passed.

## The queue (B16)

A backend may have only as many dials under way as there is room still free, as switches share a buffer among ports. One silent backend takes half of the room, and three take a quarter each. So some is always left.

| option | why not |
|---|---|
| Answer "ask again", which is one line | Each waiting client would ask ten times a second, and a silent backend may have 60,000 |
| A fixed share for each backend | Enough silent backends fill any such bound, and a lone sound one is held to its share |
| Drop the bound | A drain needs those descriptors |

A queued dial has no tuple, so its client can move. It is answered when that client is asked for. Otherwise each aborted handoff would leave one more in the queue, and the sixteenth would be sent to the host.

## The place (B15)

The ledger has one entry for a tuple, and two sockets claim it. One has ended, but reports come in no order, so the agent does not know which. It need not know: either may wait unplaced, as it always could, and a dump checks the kernel.

| option | why not |
|---|---|
| Give a leg to the client that has no place | The new pair could not move until the old one was closed, which may take an hour |
| Ask the kernel which socket is open | It is one more step to wait for, and a wrong guess only costs what the bug did until the ended socket is closed |

The ended pair still cannot move (L35c).

## What is left (X40b)

With no agent nobody can choose a tuple, and Relay's own failure must not stop traffic. The same holds for a client whose bucket has left and whose move is refused for 10 s, or never comes in a minute.
A silent owner used to count as a refusal. It now gets the minute, which is the usual grace period. We kept that limit, though the rule would have the client wait for good, since an owner's agent may stay stopped.

**Cost.** A successor's dial may try hundreds of rows, at 25 ms each. A dial that queues behind a silent backend can take 20 s to fail, where it took 10.

**Tests.** `group_dial_test.go` in the core, and `dial_order_test.go` in the worker. Three older tests pinned the limits that were the bugs, and were restated: four rows, the refusal of a dial that found no room, and the 10 s for a silent owner.
