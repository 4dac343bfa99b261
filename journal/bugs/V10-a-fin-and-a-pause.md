# V10: a half-closed client's response was cut after 15 s

**Found by:** a review of the limits that the documents admitted.

**How it showed.** A client half-closed, the backend paused for 17 s, and the client was reset. If the backend failed, it got a bare close and no 502.

**Cause.** [W75](W75-a-cut-answer-that-looks-whole.md) guessed that such a client had gone, so that it would not fail a drain.

**Fix.** It has the same minute as any other client, and the same errors. A silent backend ends a framed response with a FIN, so earlier answers still arrive.

**Tests.** `TestAHalfClosedClientOutlastsAPauseOfTheBackend`, `TestAHalfClosedClientIsToldThatTheBackendHasFailed`.

**Cost.** A client that has gone while its backend is silent can fail a drain for a minute, as one that has stayed can (S10a).

## A GRIP stream was still cut at its client's FIN

**Cause.** That FIN is how every browser leaves. Only data tells a closed socket from a half-closed one, and a quiet stream has none to send.

**Fix.** The stream goes on, and the proxy sends a leading zero of the next chunk's size, which HTTP allows. A closed socket answers with a reset.
Python takes a zero and a FIN for a clean end, so a cut first makes the size 1, and a kill meanwhile sends a reset.

**Tests.** `TestAStreamOutlastsItsClientsFIN`, `TestAQuietStreamEndsOnceItsClientHasGone`, `TestAHalfClosedClientsStreamIsNeverCutAtAZero`.
`TestAnHTTP10StreamEndsCleanlyOnlyIfTheBackendClosesIt` cut its plain stream by a FIN, and now does so by a stop.

**Cost.** One more segment for each stream. HTTP/1.0 has no chunks, so such a client is counted until the next message, or until TCP's keepalives find it gone.

TLS's `close_notify` still cut a stream. That was [V10b](V10b-close-notify.md).
