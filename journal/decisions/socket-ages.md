# How old is a socket, after the agent has restarted?

**The problem.** A successor and a gateway that returns may both have a socket for one tuple, and the newer is the client's. An agent knew the ages
only in memory. After a restart it gave the tuple to the bucket's owner, and the simulation found schedules in which that ended the live connection.

| option | |
|---|---|
| the socket that heard its client last wins, by `TCP_INFO` | not built. A paused machine wakes to old packets, so its dead socket would look the newer. That is likelier than the case that it cures |
| the worker keeps the time at which it accepted | not built. The same pause makes it late, and a socket with no worker has none |
| the gate keeps an LRU map of its SYN-ACKs | not built. It costs every handshake an update, and a connection that moved in would need a system call |
| **the agent leaves the ages in a pinned array** | chosen: 512 KB, and one store to memory for each handshake and each arrival |

The array has 65,536 words, and a later connection may take an earlier one's. So an age can still be lost, after thousands of newer handshakes or in a SYN flood, and then
the owner wins as before. That takes a reused port, a stale front, a restart and the flood, all between one gateway's going unheard and its return.

A connection's socket now [holds its own age](../bugs/K26-a-lost-age.md).
