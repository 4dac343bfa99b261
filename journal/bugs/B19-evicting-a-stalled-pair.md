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

## What is left

An ended pair whose client has connected again from the same port is not evicted, and holds a drain for as long as its backend does not read (L35c).
[A patch](../patches/B19-a-pair-without-a-place.patch) evicted pairs that have no place in the ledger, and its own test showed that to be the wrong guess.
Once the new pair has moved, the old one takes the place back, and the target refuses it for the tuple. The evictor ends nothing that a target refuses.
A fix must tell that refusal, which lasts, from those that pass.
