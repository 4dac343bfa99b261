# S10: any HTTP client could block a drain

**Found by:** S10: the review of 10ca791. S10a to S10c: first listed by reviewers of the fix.

| how it showed | cause | fix |
|---|---|---|
| one byte behind a stream's request | a move was heard only by net/http's background read, which ends at the first byte | that read gets no bytes, and goes on listening. So does a goroutine, after a FIN |
| `PRI / HTTP/1.1`, or anything malformed | it pinned the connection | only real HTTP/2 and hijackers pin |
| a pinned connection that the server had closed | the pin lasted until the client closed too | it lapses a second after `Close` |
| an unfinished head of 1 MiB | too big to travel, and each attempt renewed its timeout | it stays, as a request under way does, until `ReadHeaderTimeout` |

Looking for more of the kind found two.

- A client that pipelines and never reads kept a response from ending. While a move waits for a Stay, up to 256 KiB of output now joins the backlog.
- A stream that was asked for by HEAD, or by a GET with a body or a huge head, could never move. The first now ends with its head, and the others get 400 and 431.

**Tests.** In `relayhttp/hostile_test.go`: `TestAStreamMovesWhateverItsClientSendsBehindIt`, `TestNoRequestHoldsUpADrainBeyondTheServersTimeouts`,
`TestADrainClosesNoRequestThatPauses`, `TestAClientThatReadsNoAnswersMovesAndGetsThemAll`, `TestAPinnedConnectionMovesOnceTheServerHasClosedIt`.

**On the way.** A FIN that arrived before the handler had begun was missed, which showed only on two cores.

**Cost.** Those two refusals. Each connection that does not read may take 256 KiB more memory in a drain.

**What is left to the server.** An upload that keeps coming, or a large download, is bounded only by `ReadTimeout` and `WriteTimeout`. A client that is slow on
purpose looks the same as one on a bad link, and a drain must not cut that one off. The proxy allows an upload 5 minutes, which is longer than a drain waits, and a download as long as it keeps moving.

**Review.** The first fix closed a paused upload, a long head and a POST's stream once they had held up a drain for 15 s. That was a new bug: honest clients
saw an end that only the drain caused. The timers are gone, and `TestADrainClosesNoRequestThatPauses` fails with them. Two cases stay open, each with an expected failure:
a slow upload through the proxy (S10a), and a stream that middleware compresses (S10b). A stream that answers a POST stays too, since no request is served twice.

**Second review.** The stream that answers a POST is now listed, as S10c. To refuse it would break honest streams that end by themselves.

## The three that are left

A request under way can end in three ways during a drain: it finishes here, it is cut, or it carries on elsewhere. A drain may not cut it.
Nor can Relay choose whom to cut, since a hostile client sends the very bytes that an honest one would. So a bound below the server's own timeouts needs the request to move.

| | why it cannot |
|---|---|
| S10a | Half of the request is in a handler's stack, or in the proxy's connection to a backend, and neither can travel. The proxy could hold an upload back until it is whole, but only up to `MaxState`, and a client would send one byte more. It could ask for the rest of a download again, but only from a backend that serves ranges |
| S10c | The next host must run the handler, and a POST may not be served twice. Repeating it as a GET fails where the route takes only POST, and that closes an honest stream |
| S10b | The compressor's state is in the middleware |

**S10b, in part.** Behind such middleware every browser's stream stayed. A GET that accepts `text/event-stream` now reaches it with `Accept-Encoding: identity`
(`TestABrowsersStreamMovesThoughMiddlewareWouldCompressIt`). That costs those streams their compression. The saved request says the same, so a worker of an older release does not compress the rest.

A client can still leave that header out. The route is known only once the middleware has chosen to compress. We weighed these, and built none:

- *Join a new gzip stream to the old.* Blocks can be joined after a flush, but the checksum must be made anew, and the client would ask for Brotli instead.
- *Write past the middleware.* A client could then choose to skip one that redacts.
- *Serve the request again, uncompressed.* The middleware would see a new request twice, and a token that is good only once would fail.
- *Refuse it with 406.* Go's and Python's own clients ask for gzip unbidden, and work today.

**Third review.** At first only the live request was changed. An older worker would have compressed a stream that moved to it, and so closed it, where before it had merely stayed
(`TestABrowsersStreamIsSavedAsOneThatTakesNoCompression`).

The argument for the three holds, and shows less than a bound for everything. An upload has a stated one, `ReadTimeout`. A download through the proxy, and the streams of S10b and S10c, have none
unless the server sets it: the drain gives up after 35 s and names them. Any bound of ours would cut an honest client, which P4 and P36 forbid. So two promises conflict here, and we keep the one that clients would notice.

**S10b, further.** Middleware that decides when it sees the response leaves one alone that names a coding. So a stream that could move now names `identity`, and that field is taken out on the
way to the client (`TestAnyClientsStreamMovesBehindMiddlewareThatDecidesLate`). It works for any coding and any client, and costs those streams their compression. What is left is middleware that decides before the handler runs.
A reviewer read this change, and saw its test fail without it.

**Why the rest cannot be fixed.** In each case two servers, or two clients, look the same to Relay until it acts, and each thing that it could do is wrong for one of them.

| | what Relay could do | for whom that is wrong |
|---|---|---|
| all | wait | any drain. This is the bug, and it harms no client |
| all | cut it, or refuse it from the start | an honest client that sends the same bytes (P4, P36) |
| all | end the response cleanly, and move the idle connection | a client that does not ask again takes a part for the whole |
| S10a | carry it on elsewhere | nobody can: its state is a handler's stack |
| S10b | repeat the request uncompressed, before the client has a byte | a server whose token is good once. It would fail with no drain at all (P78) |
| S10b | carry on the compressed stream | nobody can in general: the coding is the middleware's, and so is the state that its next byte and its checksum depend on |
| S10c | repeat the POST | a handler whose POST starts a job and whose GET resumes its stream, as is usual. The job would run twice (P78) |
| S10c | repeat it as a GET | a route that takes only POST, which would close it, and a handler that reads its subject from the body, which would send another stream |

Only the server knows which it is, so no default is safe. It can already say: route only GET to a `Resumable` handler, keep that clear of such middleware, and set `ReadTimeout` and `WriteTimeout`.

**Fuzzing.** `FuzzFramingAgreesWithNetHTTP` compares with a plain `net/http` server, and skips no input. Two runs of two minutes on two workers made 580,000 tries, and found nothing.
Pass `-fuzzminimizetime 1x`, or most of the time goes on shrinking inputs that passed.

**A fresh reading of the three** found no gap in that argument, and two more ideas that only make a client work harder.

- The proxy's handler is ours, so its stack is no obstacle. But what a client has uploaded is either in the cargo, which is bounded, or in a connection to the backend from the host's own address, which ends with the host. A download is the same in reverse.
- `relayhttp` could remember the paths whose streams were compressed, and ask for none there next time. The first such stream would still stay, and a route with a wildcard has no end of firsts.

So the only bound that can be stated is the drain's own: it fails after 35 s, and names the client.
