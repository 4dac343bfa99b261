# How far the agent trusts a worker

The agent's socket is open to every local user, and at first the agent believed what it heard. Reading the code with
that in mind gave four attacks. `Hello` named any port, and was then handed that service's connections with their TLS
keys. `Opened` could take the place of another worker's socket. `Parked` had the agent apply a snapshot of the worker's
own making, as root. And links had no bound.

## Whose port it is

- *A file that lists ports and users.* Exact, but one more thing to keep right on every gateway.
- *Asking the kernel who listens.* It needs no change to the protocol, but says nothing of the process on this link.
- *The listening socket in `Hello`.* Chosen. The kernel has already decided who may bind, and possession proves it.

Possession was not enough in three ways. Anybody can make a network namespace and bind anything there, so we compare
namespaces. Two users can share a port on different addresses, so the first has it. And a retired worker has no
listening socket, yet must link to an agent that restarts, so a link without proof is allowed, and is offered nothing.

A new agent reads each port's owner from its sockets. Restored sockets were root's, so the agent now gives them to
their worker. Root's sockets are ignored: an agent that may not change owners would otherwise lock the real service out.

A duplicate of the listener that waits in a paused agent's queue would keep taking clients after its worker had closed
it. So workers shut it down first.

## Reports

The plan was to check each `Opened` with the kernel. That costs a netlink call for each connection, and fails on the
honest report that matters most: a connection that has ended with data unread. Instead the port is part of a socket's
name inside the agent, and a flow must be to the link's port. A lie then cannot name anything of another service.

## Tickets

Validating a ticket's snapshot would mean judging every socket option for privilege. Sealing it is twenty lines. The key
must outlive the agent and be unknown to workers, and the fleet's hash key already is both.

`Parked` used to thaw whatever it was given. It now thaws only a socket in repair mode. One that was fenced and never
dumped waits for TCP's own timer, which is a cost only after an agent's death.

## Authorities

We wanted to reload `ca.pem` too. etcd reads it once, and so at first a bundle and a rolling restart were needed. [Not any more](authority-rotation.md).
