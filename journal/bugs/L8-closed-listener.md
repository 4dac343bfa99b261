# L8: a move that failed came back to a closed listener

**Found by:** the review of 10ca791.

**How it showed.** After `Listener.Close`, connections that the other worker refused hung until `Linger` closed them, with their input unread.

**Cause.** They were queued for an `Accept` that had already failed. The layers also closed clients whose handshake had finished, and who had sent more, if the application had not yet accepted them.

**Fix.** As in [L7](L7-graceful-stop.md), no such move begins after `Close`. For those that had begun, `Accept` goes on until they are decided, or for 5 s. A layer gives a handshake a second to finish, and passes the connection to
another worker as a new one that has a state. `Close` waits a second for the agent to do that, since the process may exit next. If no worker takes a client within `Linger`, unread input gets a reset and not a FIN.

**Tests.** `TestAMoveThatFailsAfterCloseStillComesBack` and `TestClosePassesOnAClientThatWasNeverAccepted`, over all four stacks; `TestInputThatNobodyCanAcceptGetsAReset`.

**On the way.** WebSocket over TLS lost the upper state at first, because the lower layer thought that a new connection has none.

**Cost.** `Close` can take a second, and two more for each layer, if there is no other worker or a client is silent.

**Review.** A second engineer closed listeners with no agent, with no other worker, in a handshake, and under `Shutdown`. Each lost input (`closed_test.go`).

| what was lost | now |
|---|---|
| a client that no other worker took | `Accept` returns it |
| a handshake that ended after `Close`, which `crypto/tls` would have served | it goes to `Accept`, and to another worker only if nobody calls that |
| a handshake that took over a second more, as on a busy server, with the first message behind it | only a client that has sent nothing is closed |
| a move that failed over 5 s after `Close` | `Serve` and `ServeParked` go on taking those, in the background |
| a request that came back during `Shutdown`. This was new: `net/http` read it and dropped it | `relayhttp` leaves it to another worker |

`Close` also did not wait for an agent that it was still connecting to. An unfinished handshake now delays the failure of `Accept` by up to 5 s.
What was left is in [L8b](L7b-L8b-no-loop-to-return-to.md).

**Second review.** `Shutdown` or `Close` was timed with no agent, a deaf one, one worker and two, with and without TLS. It took under 0.5 s with no clients,
about 1 s at most under load, and 5 to 6 s beside a stalled client, as net/http does by itself. No goroutine was left.
