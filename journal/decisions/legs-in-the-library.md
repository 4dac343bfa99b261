# Legs in the library

## The problem

The core lends a [group](groups.md) as one. The library had a lock, a state and a message for each socket, and the link carried one descriptor with a message.

## Options

Only the choices were built. The others were judged by reading.

| question | chosen | instead of |
|---|---|---|
| Locking | A leg uses its client's lock, so whoever holds it may lend them all. The two directions of a pair then never make a system call at the same time; that cost was not measured. | A lock each, taken in order. A leg's Read must know whether its client is moving, which takes them in the other order. |
| Several descriptors | A `Leg` message for each, before the group's own. | Several with one message. The link cuts its writes between messages, and shows a starved agent one descriptor at a time. The backlogs would also share 32 MiB. |
| The client's Close | It closes the legs. What outlasts a client is only ending, and needs no application. | Legs that live on, which would have to come out of Accept with no client. |
| Old workers | `Hello.groups`. The core picks no other worker for a group. | Declining in the agent, which was built first. On a host with both kinds, the core would keep picking the old one if it had more room. |
| Old agents | `Vips.dials`. | Trying: an agent ends the link at a message that it does not know. |
| A stopped agent | After a second, a Dial for socket 0, which it must refuse at once. | A timeout, which would have to outlast a slow backend. Or an acknowledgement of every Dial. |
| A leg from the host | The pin is the leg's, and ends with it. A client that has ended keeps its descriptor until then, since a drain waits only for steered sockets. | `Pin` on the client, which lasts for good, and yet lets a drain end while the leg has a backlog. |

## Wrong guesses

- Dial first went to the host as soon as the link was lost. A fleet test that restarted an agent while clients arrived then hung in `Retire`, most likely on the pairs that this had pinned.
  Dials now wait 2 s for the next agent, and the test restarts it before clients arrive.
- Two more pointers put a socket in the allocator's next size, and an idle connection took 1,077 bytes. Its two directions now share their functions, and it takes 1,015.
- With the race detector on a packed machine, 2 of 3 runs of the fleet test left one pair behind. One of its sockets had ended, and it was slow to yield.
  Such a group moved only if its last reason for staying was that end, and four late yields replaced the reason. Keeping the reason for longer still failed 1 run of 6,
  since a target's refusal replaces it too, and each answered Yield took away the extra time that it had earned. The source now remembers both.
  Those runs stalled 8 MiB in each pair. The test now stalls 1 MiB behind small buffers, so that it depends less on the machine's speed.

## A group with an ended socket (L35g)

In 1 of about 14 runs that killed agents during drains, three pairs stayed, as "it has ended, but its application may not have read it all", and the drain failed.
A test of the core shows one way to that: a socket that has ended is not in the kernel's list, so a new agent pins only the rest of its group when the bucket leaves, and the worker's
report then has no place. The new owner may have dialled that tuple again, so the holder cannot simply add it. Either the ended member must move as cargo with no flow, or a new agent's buckets must wait for its workers.

| option | why not, or why |
|---|---|
| buckets wait for the workers | a worker can be late by any time |
| the ended socket moves with no flow | it is rebuilt as a real socket on its tuple, so this needs a new kind of snapshot and a new message to workers |
| **the holder adds it, and the owner decides at the follow-up** | no message changes. The owner takes a group of which it lists any socket, if the other tuples are free |

What is left is a tuple that is in use again. That group alone waits, until either connection is closed. The fleet test of agents' deaths has half-closed pairs again.
