# S30: a client that broke its own TLS stopped drains

**Found by:** a tester of the library.

**How it showed.** Clients with no login left Tidewater's replies unread, and then sent a record that does not decrypt. Five drains in a row failed at once, and each said that the server should call `Handoff`. That breaks P95.

**Cause.** A server flushes before `Handoff`, and closes the connection if that fails. A close after `ErrMoving` stops the drain, unless the socket is broken. Here the socket was well, and only the layer on it was broken.

**Fix.** `relaytls` and `relayws` excuse the close of a connection whose client's input has ended all writes, as they did a `Handoff` of one.

**Test.** `TestClosingALayerThatItsClientBrokeStopsNoDrain` fails without it. It also shows that closing a sound one is still reported.

**What failed.** At first any failed write, or a close frame that had been sent, was an excuse. The tester of that fix ran servers that answer `ErrMoving` with `CloseWrite`, or with a deadline for their writer.
A drain cut off all their clients and exited 0. `TestAServerThatBreaksItsOwnLayerAtAMoveStopsTheDrain` fails with that first fix.

**Cost.** A server that never calls `Handoff` is not caught by a connection that its client broke. The next sound one catches it.
