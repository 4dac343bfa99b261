# B3, B4: a client's place in the edge includes its leg

## The problem

An edge with room for 384 pairs had 200 more clients in its listen queue. As pairs left, about 180 of those were reset (B4).
A drain moved 600 clients that had no leg yet to such an edge, exited 0, and 90 to 204 were reset (B3).

Both counted sockets, and a client is half a pair. The accept loop gave each free descriptor to a client, and a target's agent did the same.
The dial then found the process full, and the edge took that for a backend's refusal. Each reset made room for the next victim.

## The options

| option | outcome |
|---|---|
| The dial waits for room | Rejected by reasoning: when every descriptor belongs to a client that waits for a leg, none ever comes free |
| The dial uses the reserve of descriptors | It holds 256, and B3 needs 432. A worker with no reserve cannot be drained |
| Halve the capacity, and count only clients | The agent counts sockets for every other worker, and a fleet of two releases would mix the two units |
| **A group takes up at least two, in the worker and in the agent** | Chosen. A pair that has its leg counts as it did, so the units do not change |

## The rule

The edge says `pairs` in its `Hello`. A group of such a worker takes the room of two sockets or of its members, whichever is more.
The accept loop, the worker's vote, the agent's offer, its admission and its choice of a worker all use that figure. A pair's dial never asks for room.
A leg whose greeting fails is reset, so that it does not linger beside the next one.

An older source asks for too little. The target then refuses the clients that do not fit, one by one, and they stay where they are.
With an older agent at the target, the worker's own vote does that.

## A full edge that stops

The same clients were reset by SIGTERM, if the host had no other edge for the kernel to pass them to. The listener closed its socket as soon as it had no room to accept,
and only then asked for its pairs to be taken away. Now `Retire` asks first, lets no more clients into the queue, and accepts the rest as room comes free.
`Close` does not wait so, since a program may end its connections only after that has returned.

## What is left

A program that calls `relay.Dial` itself still gets an error from it when its process is full, as it would from `net.Dial`. Only it knows how many legs a client needs.
