# L1: a move threw away a departed client's last messages

**Found by:** the review of 10ca791.

**How it showed.** TLS and WebSocket clients sent 8,000 orders, saw them acknowledged, and left. A drain or `Retire` followed, the
application read 600, and the drain exited 0. Over plain TCP it read them all.

**Cause.** The server's next write failed. A layer may then have half a record on the wire, so its `Handoff` closed the
connection, input and all. A write that timed out, or a pong that failed, did the same.

**Fix.** The failure is part of the layer's state (`layer.Failures`), and the connection is handed off like any other. Wherever it comes out,
writes fail as before, so nothing is sealed again, and reads go on. A failed read travels too, behind what the application put back.
Such a connection is closed only if it has no state and nothing unread.

**Tests.** `TestInputOutlivesAFailedWriteAndAMove` and `TestWhatWasPutBackOutlivesAFailedReadAndAMove`, over all four stacks. On a real lab, `TestNoEndingLosesInputOrOutput`
crosses five endings at random with drains, aborts, `Retire`, `Close` and a killed agent; it also met [L4](L4-ending-in-a-recovery.md) before that was fixed. Each layer's
`TestAConnectionWhoseWriteTimedOutDoesNotMove` asserted the loss. Its replacement still demands that not a byte follows the half record.

**Cost.** A drain waits for the application to read a dead client's input, as it does over TCP. The state's version is unchanged, since a new one would
stop every move between releases: the new fields are there only after a failure, and 0.1.0 refuses just those connections.

**Review.** A second engineer let a write time out on real sockets, and moved the connection three times. Its input was read and every write failed. Only `send` seals, and it looks at the failure first, so no nonce is used twice. Both replaced tests are as strict as before.
