# B5: a backend's last words were lost in the dial

## The problem

A backend accepts, says "421 too busy", sees that acknowledged, and resets. With the PROXY header, about 700 of 1,000 clients got only the reset. Without it, 2 of 1,000 did.

Three places took a reset for a failed dial, and closed the socket unread: the edge's write of the header, the agent's wait for the handshake,
and `net.Dialer` in a dial from the host. The last two read `SO_ERROR`, which does not say whether the connection was ever open.

## The rule

A dial has not failed if the peer has sent anything. `sockets.Connected` asks `TCP_INFO` first, and reads `SO_ERROR` only from a closed socket that has received nothing.
The edge likewise keeps a leg that has input, though its header could not be written. A backend that resets without a word is still a failed dial, and the next is tried.

## The options

| option | outcome |
|---|---|
| Read `SO_ERROR`, and go on if it is `ECONNRESET` | Reading it clears it, so the stream would end cleanly after the words. That turns a loss into a wrong answer |
| Keep `net.Dialer`, and duplicate its socket in `Control` | Every dial under way would hold two descriptors, and a full edge has room for one |
| **Connect by hand in the worker** | Chosen. It is 50 lines, and shares the agent's rule |

With TLS to the backend, nothing that it says before the handshake has ended is for the client. That stays a failed dial.
