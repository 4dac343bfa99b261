# J40: the `Connection: close` that the edge adds changes what a backend does

**Found by:** a tester, in plain use, with stock servers behind `http: true`. **Part of it is open.**

| backend | how it showed |
|---|---|
| Node.js answers 202, and goes on storing the upload | It stored 0 to 10,000 of 200,000 bytes, 15 times in 15. The client had its 202 and a clean end |
| Go answers a POST with 8 MiB, and leaves the body unread | A slow client lost the last 1.7 to 3.5 MB to a reset, 9 times in 9 |

Neither happens without `http`.

**Cause.** The edge asks for the close [so that an unread body cannot pass for a request](three-gaps-in-the-edges-routes.md). Node then closes as soon as it has answered, and Go no longer drains the body, so its kernel resets.
The edge also took a close in the middle of an accepted body for a clean end, and acknowledged and dropped the rest.

**First fix.** A backend that leaves before the end of a body that it has accepted has failed, and its client is reset after the response. Our first fix covered only a response that was whole. The next tester lost the same upload behind a 202 with no length, so one rule now covers both. A backend that closes only its half, and reads on, is taken for one that has left.
`TestAClientIsResetIfItsBackendAcceptsABodyAndLeavesBeforeItsEnd` shows it.

## The close is now the last resort

Two things were tied together: not using the leg again, and telling the backend so. Only the second does harm, and it is needed only if a request may lie in the body (`http1/hidden.go`).

| body | what the edge does | so a server that stops reading anywhere finds |
|---|---|---|
| in chunks, of any size | It chooses the chunks itself, and ends one inside each `HTTP/` and each method that a space follows | no request |
| with a length, and within 64 KiB with its head | The head waits up to a second for it. If it has no such word, no close is asked | no request |
| any other | It asks for the close, as before | that it must close |

On the real edge, Node.js now stores all of 60,000 bytes with a length, and of 200,000 and 20,000,000 in chunks, 5 times in 5 each. Go's 8 MiB arrive whole 3 times in 3, and were cut 3 times in 3 just before.
Python's server served none of ten hidden requests through the edge, and all ten without it. Its handler read none of the body, or just the part before the request.

**Tests.** `TestASmallBodyGoesWithItsHeadAndAsksForNoClose`, `TestAHeadWaitsForNoBodyThatIsLargeOrIsNotOnItsWay`, `TestChunksKeepTheirDataAndShowNoRequest` and `TestABodyThatHidesNoRequestEndsItsLegWithoutAWordToTheBackend`.

**Cost.** A client that announces a small body, sends no `Expect`, and waits for an answer first, waits a second more. Meanwhile it can keep 64 KiB in the edge, where a head could keep 32.
A request's chunks are searched, at about 500 MB/s of one shared core (`BenchmarkChunkedUpload`). A trailer with such a word is refused.
The words are a list, so a server that takes an unusual or lower-case method with no version is no longer covered. We know of none.

## What is open, and what was tried

A large body with a length still goes with the close. `TestALargeUploadThatCrossesItsEarlyAnswerIsReadOrItsClientIsTold` is expected to fail.
Its head must leave before the edge has seen it all, and its bytes cannot be changed. So when a request's line turns up later, the edge has either asked for the close already, or passes that line, or refuses it. The last two were built, and run on the real edge.

| attempt | Node.js, 200,000 bytes | what failed |
|---|---|---|
| [No close, unless the part that has arrived has a request](../patches/J40-no-close-for-a-large-body.patch) | whole, 5 of 5 | Python's server read 70,000 bytes of a body, and then served the request that followed, 2 of 2. HAProxy allows that, but the edge promises that every request was routed |
| [The same, and a later request is refused](../patches/J40-refusing-a-late-request.patch) | whole, 5 of 5 | An archive of Relay's documents, the edge's own program and 64 MiB of random bytes each got 400, from a backend that reads everything. A narrower search would spare the last, but not a text that quotes a request |

These were only thought through.

| option | why not |
|---|---|
| Refuse only a body that *begins* like a request | It is the first attempt's hole: that request was in the middle |
| Half-close after the body | The hidden request is in the buffer by then |
| Turn a length into chunks | Many servers cannot read such a request, and some take it for empty |
| Hold an early answer until the body has gone | Node has closed by then, and a client may wait for the answer before it sends more |
| Tell the client if the backend's close is a reset | So is that of a server which has no use for the body, and whose success is true |
| Keep the whole body first, as nginx does | **The one that is left.** It needs a disk or unbounded memory, and the body would have to move with its connection. It would still ask for the close if the body quotes a request |
