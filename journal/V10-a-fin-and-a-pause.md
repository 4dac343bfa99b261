# V10: a half-closed client's response was cut after 15 s

**Found by:** a review of the limits that the documents admitted.

**How it showed.** A client half-closed, the backend paused for 17 s, and the client was reset. If the backend failed, it got a bare close and no 502.

**Cause.** [W75](W75-a-cut-answer-that-looks-whole.md) guessed that such a client had gone, so that it would not fail a drain.

**Fix.** It has the same minute as any other client, and the same errors. A silent backend ends a framed response with a FIN, so earlier answers still arrive.

**Tests.** `TestAHalfClosedClientOutlastsAPauseOfTheBackend`, `TestAHalfClosedClientIsToldThatTheBackendHasFailed`.

**What lost.** Keeping a GRIP stream after its client's FIN, which was not built. That FIN is how every browser leaves, and nothing else would show it for over a minute. The stream is still cut, and its client can tell.

**Cost.** A client that has gone while its backend is silent can fail a drain for a minute, as one that has stayed can (S10a).
