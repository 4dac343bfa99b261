# L40: the proxy cut 256 KiB out of the middle of an upload

**Found by:** the tester of clients.

**How it showed.** A client sent a chunked POST of 2,000,000 bytes. The backend sent its response's head before it read the body. It then read 1,737,855 bytes and a clean end, and the client got 200. That breaks P1.

**Cause.** When net/http sends a response's head, it discards up to 256 KiB of the request's body, unless the handler has asked for full duplex. The transport was still copying that body, and carried on behind the hole.

**Fix.** The proxy asks for full duplex, and `upload.go` gives the body one reader at a time. The transport has it until the response ends, and then gets only an error.

Full duplex alone would have left the rest of a body to net/http. That panics if it comes to the end after the handler, looks for a request in a body that has failed, and may wait with no deadline.
So the proxy discards the rest itself, up to the same 256 KiB, and keeps the connection only if it has seen the end. Otherwise the connection is closed after the response. A stream takes the body from the transport before it takes the connection.

Closing after every early answer would have been simpler, but a small POST that gets 401 would then often have lost its connection, and any request behind it.

**Tests.** `TestAnUploadIsWholeThoughItsResponseHasBegun` and `TestAnUploadMayWaitForTheStartOfItsResponse` fail without the fix. The others in `duplex_test.go` cover refusals, `Expect`, a response that breaks, streams and moves. The tester's case is now whole.

**What failed.** The tester of this fix lost an early answer by taking 70 s over the rest of the upload, as would have happened before it too. The end of the response was still in net/http's buffer, and its write deadline of a minute had passed.
W79's flush cured that for a response with a length, but not for a chunked or an empty one. Now the deadline is renewed after the wait, at no cost.
`TestAnEarlyAnswerOutlastsASlowUpload` fails without that. The tester's case gets its 401 and keeps its connection, with a length or with chunks.

**Cost.** Once the response is over, a client that pauses for 5 s in the rest of its upload is closed; it had 5 minutes. If over 256 KiB of a chunked upload outlast a response whose head has gone, the connection is closed though the head did not say so.

**What is left.** As before, an upload is cut short, and the backend sees an error, if the response ends first, if the response has begun and is silent for a minute, or if it has begun and the client closes its half.
