# A1: a closed connection swallowed its input for a minute

**Found by:** a tester of the library.

**How it showed.** A collector closed an idle client, which then sent 500 lines. All were acknowledged and thrown away, with no error. Linux resets at the first. That breaks P1 and P74.

**Cause.** The library keeps a closed connection's descriptor, so that it can still move. It read and dropped whatever came, and then ended cleanly.

**Fix.** Once the output has been acknowledged, it shuts the socket down for reading too. The kernel then answers input with a reset, and no acknowledgement, as it does after `close`.
If input was waiting at `Close`, or comes while output is still on its way, the stream ends with a reset as soon as that output has arrived. The cargo's new `discarded` carries this through a move.
The Python worker now resets such a client too, though its kernel acknowledges the first input.

| what lost | why |
|---|---|
| reset at once, exactly as Linux does | it drops what was written, against P71: a slow reader that pings would lose the rest ([L36](L36-the-last-proxy-and-a-slow-reader.md)) |
| leave that input in the socket, or strip it with a filter | a client that sends everything before it reads would wait for good. Neither was built |

**What failed.** The first fix treated WebSockets so too. Its tester ran Chromium, which answered each message. When such a write failed it dropped what it had yet to read: a third of 300 messages, or more.
A close frame tells the client itself that no more is read, so a WebSocket that has sent one still lingers (`TestAWebSocketsClientMaySendUntilItHasReadTheClose`). Beneath a wrapper with no `NetConn` it cannot say so, and ends as on Linux.

A second tester found two more that had leaned on the old minute. A client that uploads before it reads met a reset in place of an early 413, so `relayhttp` now lingers too while a request is unfinished (`TestAnEarlyAnswerReachesAClientThatSendsFirst`).
And Tidewater reset a slow subscriber that kept pinging just short of its `ERR slow`. It now [waits while such a client reads](A1c-a-dismissed-reader.md).

**Tests.** `linger_test.go`. `TestTheLibraryIsNetListenWithAMoveAtAnyStep` runs 13 plays on `net.Listen`, and on the library with a move before each step in turn, and compares what both ends see.
`TestAClosingConnectionMovesAndDeliversEverything` had demanded a clean end after 16 MiB of such input. That part is now a test of its own, which demands every byte and then the reset.

**Cost.** A client that answers a close, as with TLS's `close_notify`, now draws a reset, as it does from any server. Input is still acknowledged while output is undelivered, and for up to a second after.
