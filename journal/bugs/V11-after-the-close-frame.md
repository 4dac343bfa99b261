# V11: messages after a close frame were acknowledged and dropped

**Found by:** a review of the limits that the documents admitted.

**How it showed.** A client that was behind, and had not seen the close frame, went on sending. After 5 s the backend got no more, though TCP acknowledged it.

**Cause.** The 5 s ran from when the frame was queued, and then the proxy only stopped reading.

**Fix.** They run from when the client's TCP has taken the frame. Then the socket is shut both ways, so Linux answers more input with a reset, and what it had acknowledged is read to the end. A proxy that is stopping does that at once, so a flood cannot hold it (V27).

**Tests.** `TestNothingIsAcknowledgedAndDroppedAfterACloseFrame`.

**Cost.** The end of a client that takes nothing is told after a minute, not 5 s. One that leaves the frame unread in its own socket for 5 s and then sends is reset.
