# A16: a page was cut while its client was reading

**Found by:** reading every timer of the library.

**How it showed.** A response of `relayws.Config.Handler` was closed after two minutes, however well it was going.

**Cause.** The page is served inside the handshake, under its timeout.

**Fix.** Once `Handler` has the request, only time without progress counts: 15 minutes, or `HandshakeTimeout` if that is set. An acknowledgement is progress, since Linux wakes a writer seldom.

**Test.** `TestAPageLastsWhileItsClientReads`.

**Cost.** A slow client keeps its place for longer. Beyond 8,192 handshakes at once, those over 15 s old are still closed.
