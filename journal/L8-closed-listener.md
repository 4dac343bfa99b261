# L8: a move that failed came back to a closed listener

**How it showed.** After `Listener.Close`, connections that the other worker refused hung until `Linger` closed them, with their input unread.

**Cause.** They were queued for an `Accept` that had already failed. The layers also closed clients whose handshake had finished, and who had sent more, if the application had not yet accepted them.

**Fix.** As in [L7](L7-graceful-stop.md), no such move begins after `Close`. For those that had begun, `Accept` goes on until they are decided, or for 5 s. A layer gives a handshake a second to finish, and passes the connection to
another worker as a new one that has a state. `Close` waits a second for the agent to do that, since the process may exit next. If no worker takes a client within `Linger`, unread input gets a reset and not a FIN.

**Tests.** `TestAMoveThatFailsAfterCloseStillComesBack` and `TestClosePassesOnAClientThatWasNeverAccepted`, over all four stacks; `TestInputThatNobodyCanAcceptGetsAReset`.

**On the way.** WebSocket over TLS lost the upper state at first, because the lower layer thought that a new connection has none.

**Cost.** `Close` can take a second, and two more for each layer, if there is no other worker or a client is silent. A move that fails over 5 s after `Close` still needs another worker.
