# V10b: `close_notify` cut a stream whose client was still reading

**Found by:** the fix of [V10](V10-a-fin-and-a-pause.md).

**How it showed.** A client called Go's `CloseWrite` under TLS, and got nothing that was published afterwards.

**Cause.** The proxy guessed that it had gone, since Python's asyncio sends the same bytes to close.

**Fix.** In TLS 1.3 the alert ends only the client's half, so it is treated as a FIN is: the stream goes on, and a zero finds a socket that has closed. TLS 1.2 has no half-close, and its standard demands that the rest be discarded.

**Tests.** `TestAStreamOutlastsItsClientsCloseNotify`. `TestAQuietStreamEndsOnceItsClientHasClosedTLS` guards the other side, and passed before too.
`TestAnHTTP10StreamEndsCleanlyOnlyIfTheBackendClosesIt` cut its TLS stream by that alert, and now does so by a stop.

**Cost.** A client that waits for the proxy's own `close_notify` gets that zero first. OpenSSL calls this an error, so asyncio's `wait_closed` raises one, as it already did if a message crossed its close. The connection ends at once, and no data is lost.

**What lost.** To send no zero: asyncio would wait 30 s, and fail then. To cut after a quiet time: that is the same bug, for a quiet channel.
