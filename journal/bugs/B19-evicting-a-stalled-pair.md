# B19: `--evict` left a pair whose backend was not reading

## The problem

The agent evicts by destroying the client's socket. The edge took that for any client's reset, and kept the pair for up to an hour, so that the backend could take the client's last bytes.
The leg had been dialled from the host, so the pair could not move, and the drain failed. It did the same for a pair whose client had reset by itself, and for one that had ended cleanly with bytes still on their way to the backend.

## The options

| option | outcome |
|---|---|
| The edge gives up when a client's error is `ECONNABORTED` | It misses the pairs whose clients ended by themselves, which the agent has nothing to destroy of |
| The agent destroys the leg | It does not know whose leg a socket from the host is. It would also be destroying, as root, a tuple that a worker has named |
| The edge gives up at `Draining` | That is sent without `--evict` too, when acknowledged bytes must not be dropped |
| **The agent sends `Evict` for a client that has ended** | Chosen |

The first call resets the client, as before. If the pair is still there at the evictor's next look, a quarter of a second later, the worker is told, and resets the leg.
So a backend that is reading still gets what the edge had acknowledged. A pair is counted once, and the second call does not use up the rate.

Only a worker that says `pairs` is told. Another program that dials for itself learns of the client's reset when it reads, and decides what becomes of its legs.

## A port that is in use again

An ended pair whose client had connected again from the same port was still not evicted (L35c).
[A patch](../patches/B19-a-pair-without-a-place.patch) evicted pairs that have no place in the ledger, and its own test showed that to be the wrong guess.
Once the new pair has moved, the old one takes the place back, and the target refuses it for the tuple. The evictor ended nothing that a target refuses.

A second order came from testing a first fix. After the agent's restart, the ended pair was reported first in 3 of 6 cases. It then kept the place, the kernel would not let it move, and the open one waited behind it.

Both last as long as the new connection. So a straggler whose last try failed over an ended socket is now treated as one that its application keeps: it gets all the time that can be spared.
The agent then asks the kernel, and ends the pair only if its client is not the tuple's open socket. The same refusal comes when only the leg has ended (L35g), and that client is left alone.

| option | outcome |
|---|---|
| Know the target's refusal by its text | Built first. It missed the second order, and programs should decide by codes |
| A new code for it | An older target would not send it |
| Evict whatever is so refused | It would reset an open client that only waits for its target, against P102 |
| **Go by the codes `closed` and `busy`, and let the kernel say who has ended** | Chosen. With six such pairs, `--deadline 10s` exited 1 before. It now exits 0 after 7 s in either order, with the six new pairs working |

Without `--evict` such a pair still holds a drain until its backend has read it.
