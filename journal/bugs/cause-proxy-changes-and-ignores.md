# A proxy that changed requests, and ignored instructions (N7, N8, N9, R2, R4)

**The problem.** Queries lost every parameter with `;` or a bare `%`. A binary event that began `c:` was obeyed. A published ping arrived as text.
There were two causes. net/http tidies what it sends, and we had never looked at the bytes. And the GRIP parser read the fields that it knew, so every other one vanished without an error.

**How we knew how far it went.** We read `httputil.ReverseProxy` and Pushpin 1.36's parsers, and made a case of each branch.

- `unchanged_test.go` compares the bytes on both sides. Before the fix, a path with `%2F` and also `|` lost its escape, so the backend saw another path. `OPTIONS *` never reached the backend.
  Responses gained a guessed `Content-Type` (`text/html`, for a user's upload) and a `Date`. A WebSocket's requests gained Go's `User-Agent`, and lost what followed `#`.
  Trailers, `Proxy-Authorization`, `Proxy-Authenticate` and a 304's type were dropped. A client of HTTP/1.0 took a 103 for its response, and `Grip-*` leaked in a 103.
- `lab/test/grip` runs 73 cases behind both proxies. The old code failed 45 of them. The worst: `Grip-Status` counted only in a stream, so a library's 304 became an empty 200;
  `filter=skip-self; filter=` got round the refusal of filters; and a stream's close with a `code` cut the stream.

**The rule.** The parsers now end in a refusal. What has no effect in Pushpin either, given what we refuse (`set-meta`, `meta`, sessions), is accepted.

## Options

| question | chosen | what lost, and why |
|---|---|---|
| Our own HTTP parser, to keep headers' case and order, the status's phrase, and a bare `%` in a path | No. They are listed in the reference | None changes a meaning, and the last is refused. A second parser beside the backend's is how requests get smuggled |
| A path that begins `//` | Only the unsafe characters are escaped | `URL.Opaque` turns it into an absolute URL, which Node hands to the application as it is |
| The client's `X-Forwarded-For`, and `Accept-Encoding` | Both dropped at first. `Accept-Encoding` is passed on since the review below | We feared that a client would choose its address, and that middleware would compress the start of a stream |
| An item's `prev-id` | Refused | Pushpin holds an early item for 5 s in one process, after its 200. Our 200 means that it is on disk, and calls go to any proxy. Remembering IDs in each proxy would refuse items at random. Sharing them takes one more message in the log for each call with an ID, and a hub in each publisher. Not built |
| `Grip-Link`, a held channel's `prev-id`, `send-delayed` | Refused | Each is a new kind of state that must move. A stream has no gap for the first two to mend |
| A client's pings and pongs as events | Not sent; but see the review | Every heartbeat would cost a call, and a backend's restart would make clients time out |
| A client's `CLOSE` | The backend is tried once, and its answer is the client's | To wait until it answers would hang closing clients through an outage. So then they get their own code back, as before. The price: behind a backend that hangs, that takes 3 s, where it took no time |
| A keep-alive of type `pong` | Saved as a ping with a flag | An older proxy would send an unknown kind as a binary message |
| The default time for a plain request | 29 s, from 15 | nginx's 60 s would let one hung request outlast a drain (35 s), and a proxy's stop (30 s) |

Refusing `prev-id` and `Grip-Link` stops a backend that relied on the old manual's word that they were ignored. It learns so at its first call, where before it could get another order than it had asked for.

## Wrong guesses

- We built the request for events as a literal, with no version. net/http waits for `100 Continue` only in HTTP/1.1, so messages went unasked. The tests of restarts caught it.
- From its source we expected Pushpin to deliver a published pong with no content, and to hold a stream whose channel has a `prev-id`. It drops the first, and with no link it ended the second at once.
- We took Pushpin for deterministic. It closed 2 of about 1,600 connections unanswered, so its side of a case gets three tries. Ours gets one. A `hint` to its streams races, and is not compared.

## Review, by a model that wrote none of the above

**Tried.** 101 more cases as raw bytes behind both real proxies. Six drains of a lab under 50 clients that were in the middle of a request's line, its trailers, a fragmented message,
a ping, a `detach` or a close: with the fixes below, 3,209 pongs, 500 requests and 362 closes were all right, and no channel had a gap. The npm libraries `grip`, `serve-grip` and `eventstream`, before and after.

| found | now |
|---|---|
| No response could be compressed, and a backend that compressed a stream or events unasked was refused. Pushpin does not simply drop `Accept-Encoding`: it sends its own, and decodes | It passes. What the proxy reads whole is decoded, to at most 4 MiB. That takes one new library, for `br`, which browsers ask for |
| `Forwarded`, `X-Forwarded-For` and `X-Forwarded-Host` were lost, which no manual had said. Behind a CDN the client's address was gone. Pushpin passes all three | Passing them on, with the peer's address appended, was built and then undone; [the patch](../patches/forwarded-headers.patch) is kept. After an upgrade any client could have chosen its address at a backend that believes that header, with no error to say so. The reference now says that they are replaced |
| A backend that sent `PING` never heard `PONG`, so it would take a live client for dead | Pongs are events. Those that answer the proxy's keep-alive are not |
| A client's close got no answer in 60 s from a backend that had hung, and would have waited five minutes | It gets its own code after 3 s. The call goes on |
| After the backend's `CLOSE`, it was given its own code as the client's answer | It gets the client's |
| `prev-id` was refused on an item that had only `http-response`, and so no effect | Accepted |

**Left as they were.**

- *A client's pings.* Sent as events, each is a call whose answer may hold messages. If that is lost, we must close the client or leave a silent gap, and while it hangs no ping is answered.
  So idle clients would die with the backend, which today they outlast. We reasoned this, and did not build it.
- *A bare `%` in a path,* a plain response's phrase, and `Pragma`'s `Cache-Control`. net/http decides each before or after our code runs.
- *An item's `prev-id`.* None of those libraries sends it, a link or `send-delayed` unless the program asks. django-eventstream's source does, but with filters, which were always refused.
  Pushpin answers 200 to item 3, and then lets item 2 pass it. A call that returns only once its item is in the log cannot.
- *One ID with two contents.* Pushpin drops the second. Our manual has promised to deliver it.
- A message that is sent just before a close still waits for its answer, and the close with it.
