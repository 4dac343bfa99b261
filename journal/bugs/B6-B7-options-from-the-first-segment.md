# B6, B7: a pair's sockets need their options from the first segment

## The problems

**B6.** The edge's sockets lacked `SO_OOBINLINE`. A byte that was sent as urgent was acknowledged and never passed on, in either direction.

**B7.** The edge set `SO_LINGER` to zero when it opened a pair, so that its death would reset both peers. It did not mark the client's socket as touched,
so a move rebuilt that with the listener's options. When a target's edge was killed between the verdict and opening the pair, about 70 of 2,000 clients read a clean end of half a download.

## The options

| option | outcome |
|---|---|
| Set both when the pair opens, and mark the socket as touched | It leaves a window. Linux drops an urgent byte at the head of the queue when a second comes, unless the option is on by then. A client that is accepted and has no pair yet, or a leg that is on its way from the agent, still gets a FIN. Every move would also read thirty options of each client |
| Give every worker's legs the options of its listener | A program whose listener has a zero `SO_LINGER` would begin to lose the output of the legs that it closes |
| **The edge's listener has both, and its legs are dialled with both** | Chosen. `pairs` in `Hello` asks the agent for that |

A client is now touched only once it differs from its listener, which is when its stream has been ended.

A client whose TLS handshake fails has no pair, and is closed with a FIN as before, since a reset could overtake the alert.
The edge still sets both options when it opens a pair, for sockets that a 0.2.0 edge or agent has made. Those keep the old window.

## What is left

The byte loses its urgency. To keep that, the mark would have to travel with the backlog and through TLS, which has no such thing.
