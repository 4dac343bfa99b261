# Room in the gate

**Problem.** A gateway that returns needs a route for each flow of the buckets that it has lost, and so does its successor. The map has 524,288 places, and a gateway may have a million clients and a million more that have just ended. See [M1](../bugs/M1-a-full-map-ended-the-agent.md).

## Options

| option | outcome |
|---|---|
| A larger map | A pinned map cannot change shape without a reboot, and any size is a bound. Not built. |
| Give no route to what has ended | It mends the gateway of 1,000 clients, and not that of 540,000. A TIME_WAIT with no route could not answer a repeated FIN until the list was taken. Not built. |
| A kind of route that asks the kernel for a socket | The holder would need no routes, but the successor still would. It needs new code in both directions of a gate that is near the limit of the oldest verifier. Not built. |
| Cede only what fits, and leave the rest for later | **Chosen.** A bucket that has not been ceded is served by its successor's copies, as it is while the agent is stopped. So waiting costs no client. |

## What ceding in parts needed

Room comes only when a successor has the holder's list. But a successor asked no gateway that was still returning, and a gateway returns only once it has ceded everything.

- Asking every returning gateway would do, but costs a message a second for each bucket of one whose agent is stopped, and changes the course of every recorded seed.
- A flag in the store would change a stored format and the rights to write it.
- So a gateway that has left some buckets says so to the owners of the others, at each review. That is a `Held` with no ID and no `Reclaim`, which an agent of 6ddb613d reads and ignores.

The owner of a ceded bucket may die meanwhile. So while it cedes in parts, a gateway goes on asking the store about those buckets too.

## Wrong guesses

The simulation ran with maps of a few routes. No draft broke a promise of safety there. Each of the first three failed to settle.

| draft | what the simulation showed |
|---|---|
| Only a handoff that brings a bucket to its stragglers may pass the bound | 1 of 1,750 schedules. A full successor would not give back an empty bucket, and the others waited behind it. Now any giving back may begin. |
| One bound for cessions and lists | 8 of 21,000. Two gateways each held the other's stragglers, and neither had room for the other's list. Now each kind of work leaves a margin for the next: new stragglers, then lists, then reunions. |
| A cession counts every route | 4 of 21,000. A successor that was full of a holder's routes lost those buckets in turn. Only ceding them frees those routes, so a cession now leaves them out of its count. |
| It leaves out only the routes of the buckets that it has lost | 1 of 17,500, in CI: [M1c](../bugs/M1c-a-cession-waited-for-its-own-end.md). It now leaves out those of all its stragglers elsewhere. |
| As built | None of 35,000, nor of 10,000 more whose maps are too small for one bucket, where only safety is checked. |

With maps of the real size, 7,200 schedules of six kinds of weather gave the same counts before and after.

The margin is 62,144, half of what was already left over. It also bounds the routes and buckets of one part, since its packets are held while those are written, at about 8 µs each.
