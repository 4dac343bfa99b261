# J40: the `Connection: close` that the edge adds changes what a backend does

**Found by:** a tester, in plain use, with stock servers behind `http: true`. **Part of it is open.**

| backend | how it showed |
|---|---|
| Node.js answers 202, and goes on storing the upload | It stored 0 to 10,000 of 200,000 bytes, 15 times in 15. The client had its 202 and a clean end |
| Go answers a POST with 8 MiB, and leaves the body unread | A slow client lost the last 1.7 to 3.5 MB to a reset, 9 times in 9 |

Neither happens without `http`.

**Cause.** The edge asks for the close [so that an unread body cannot pass for a request](three-gaps-in-the-edges-routes.md). Node then closes as soon as it has answered, and Go no longer drains the body, so its kernel resets.
The edge also took a close in the middle of an accepted body for a clean end, and acknowledged and dropped the rest.

**Fixed.** A backend that leaves before the end of a body that it has accepted has failed, and its client is reset after the response. Our first fix covered only a response that was whole. The next tester lost the same upload behind a 202 with no length, so one rule now covers both. A backend that closes only its half, and reads on, is taken for one that has left.
`TestAClientIsResetIfItsBackendAcceptsABodyAndLeavesBeforeItsEnd` shows it.

**Open.** The upload is still cut. If all of it had left the edge before the answer came, the client is not told. nginx does the same by default. `TestAnUploadThatCrossesItsEarlyAnswerIsReadOrItsClientIsTold` is expected to fail.

| option | why it was not built |
|---|---|
| Ask for no close, as HAProxy does | Python's server then serves a request that hides in a body, and the edge promises that none does |
| Half-close after the body | The hidden request is in the buffer by then |
| Send every body in chunks, so that an unread one begins with a number | Many servers cannot read such a request |
| Hold an early answer until the body has gone | A client may wait for the answer before it sends more |
| Ask for the close only if the body begins like a request, and refuse one that turns out so after its head has left | **The one to try.** A server that reads none of the body stops at its first line. It is weaker against one that reads a part |
