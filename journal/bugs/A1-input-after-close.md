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
| leave that input in the socket, or strip it with a filter | a client that sends everything before it reads would wait for good: see below |

**What failed.** The first fix treated WebSockets so too. Its tester ran Chromium, which answered each message. When such a write failed it dropped what it had yet to read: a third of 300 messages, or more.
A close frame tells the client itself that no more is read, so a WebSocket that has sent one still lingers (`TestAWebSocketsClientMaySendUntilItHasReadTheClose`). Over a wrapper with no `NetConn` it says so through `Pin`, which every wrapper passes on (`wrapped_test.go`).

A second tester found two more that had leaned on the old minute. A client that uploads before it reads met a reset in place of an early 413, so `relayhttp` now lingers too while a request is unfinished (`TestAnEarlyAnswerReachesAClientThatSendsFirst`).
And Tidewater reset a slow subscriber that kept pinging just short of its `ERR slow`. It now [waits while such a client reads](A1c-a-dismissed-reader.md).

**Tests.** `linger_test.go`. `TestTheLibraryIsNetListenWithAMoveAtAnyStep` runs 13 plays on `net.Listen`, and on the library with a move before each step in turn, and compares what both ends see.
`TestAClosingConnectionMovesAndDeliversEverything` had demanded a clean end after 16 MiB of such input. That part is now a test of its own, which demands every byte and then the reset.

**Cost.** A client that answers a close, as with TLS's `close_notify`, now draws a reset, as it does from any server.

## What is left

| input comes after `Close` | `net.Listen` | the library |
|---|---|---|
| while output is undelivered | a reset; the output is lost | acknowledged; the output, then a reset. The client may first read a FIN that was already queued |
| once the output has arrived | a reset | the same reset, as soon. For up to a second, what came before it may be acknowledged |
| after a WebSocket's close frame | a server that follows RFC 6455 reads and drops it, until the client's | the same |

**Tried, and failed:** [a socket filter](../patches/A1-a-filter.patch) that strips a closed socket's input, and keeps its acknowledgements. With one line of input it works: all the output arrives, and nothing is acknowledged.
But `TestAClientThatSendsAfterCloseGetsAllItsOutputAndThenAReset` hung for its whole minute, and got none of its output. That client sends before it reads, as an uploader does.

**No fix is possible for that client.** Its `write` ends only by an acknowledgement or a reset. The first breaks P1, and the second P71. Nor can it be told from a slow reader.
We keep the output, since the reset still says that the input was not read. It is what the client would see of a plain server that had called `Close` a little later.

`TestInputIsNotAcknowledgedWhileAClosedConnectionDelivers` is expected to fail.
Its last check failed once in 20 runs, and so found a race: a backlog's last flush sent the FIN though input was waiting. That flush now looks first.

## A filter for the clients that read

A later review said that the filter would serve every client that reads, and that only one which takes nothing need be treated otherwise. [That was built](../patches/A1-a-filter-that-lifts.patch). The filter goes on at `Close`, and comes off once the client has taken nothing for 2 s.

| client | today | with that filter |
|---|---|---|
| sends a line, and reads at once | the line is acknowledged | it is not, so A1 does not show |
| sends 16 MiB before it reads | gets all its output | gets it, 3 s later |
| reads steadily for 6 s, pings once, and has a `TCP_USER_TIMEOUT` of 3 s | gets all its output | **its own TCP gives up after 4 s, and the rest of the output is lost** |

The wrong guess was that a client which reads can wait for its acknowledgement. Every TCP gives up on bytes that go unacknowledged, at a time that the server cannot know. So the filter trades input that the reset already reports for output that was promised, and it was not kept.
