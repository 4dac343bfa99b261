# L35d: a drain overlooked an open port's socket once its connection had ended

## The problem

A server that does not use Relay had acknowledged input still to read. Its client reset, which takes the socket out of the tables that `sock_diag` lists. The drain exited 0, and a power-off would have lost the input.
A reset is only one way there: so are two FINs, and a timeout. [An iterator](../reviews/what-cannot-be-fixed.md) would find such sockets, but the test host refuses to load one, and it was not tried again.

## The change

Nothing looks for the sockets. The gate notes each one on an open port, by its cookie, as it sends its first segment after receiving data. So the note comes before any acknowledgement. A drain ends only when no note is left.

| a note ends when | which misses |
|---|---|
| a program on the agent's cgroup, beside those for `bind`, sees the close | a socket that nobody accepted, or outside the cgroup |
| `sock_diag` tells the agent that the socket was freed | whatever happens while no agent runs |
| the operator gives `--evict`, and the grace is over | |

Each of the first two covers what the other misses. What both miss leaves a note behind, which fails a drain and loses nothing. So does a full map, or a failed allocation.

| option | why it lost |
|---|---|
| Note only a client's reset, or put it off until the input is read | It covers one of three endings |
| Only `sock_diag`'s news | Any request served while the agent restarted would fail the next drain |
| Only the cgroup's program | Stopping a server with clients in its accept queue would fail it |
| End a note on the server's FIN | The gate cannot tell `close` from `shutdown` |
| End a port's notes when its listener has gone | A server that stops gracefully closes its listener first, and reads on |

A socket can send its first acknowledgement after it is closed. So the cgroup's program leaves a mark on the socket, and the gate notes none that has it.

## Cost

The drain waits for the close, not for the read, since nothing says what has been read. `TestADrainWaitsForAClientThatResetInAnAcceptQueue` had a server that read everything and never closed; it now closes.

With no open port there is no cost. With one, each segment out has one more lookup, and each TCP socket that closes on the host costs an allocation and a message to the agent. Those were not measured.

## Tests

`TestADrainWaitsForInputThatAServerOnAnOpenPortHasYetToRead` was an expected failure. `TestAnOpenPortsSocketsAreFollowedWhileNoAgentRuns` is new.
