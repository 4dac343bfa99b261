# Cause 2: the proxy guessed whether the backend had acted

Closes L37b and W74b, and two testers' leads. The earlier history is in [L12](L12-sent-unasked.md), [L37](L37-a-proxy-counts-its-own-pause.md), [W70](W70-a-keep-alive-meets-a-restart.md) and [W74](W74-one-slow-open.md).

| the guess | how it showed | now |
|---|---|---|
| 15 s with no answer is a hang | a cut of 16 s closed 7 of 20 clients, and 1,681 of 5,000 messages never arrived | events that have left wait for their answer: 0 closed, and 5,000 arrived once |
| a 503 after `100 Continue` may have been acted on | Node and Python say to continue by themselves, so a graceful stop closed 20 of 20 | 503 means "not acted on", and the events are sent again |
| a keep-alive that fails was not acted on | after a balancer's 504 a client got 1, 2, 4, and stayed open | it is skipped only with no connection, or a 503. Otherwise its client is closed |
| one `OPEN` with no `100 Continue` means that `Expect` is ignored | a slow Jetty was sent messages unasked, and its restart lost them | it only raises the question |
| an end that failed had been told | nothing showed | it is sent again if that is safe, and otherwise logged and counted |

`faults_test.go` puts twelve faults to each kind of call.

## A cut or a hang

| option | result |
|---|---|
| excuse the time in which TCP's keepalives go unanswered | not built. It cannot see a cut behind a balancer, so it is another guess |
| close the client at the timeout, and go on waiting for the answer | loses nothing, but a cut still closes clients |
| wait for ever | each call that never ends keeps one of 512 turns, and blocks every drain |
| **wait 5 minutes more** | chosen. TCP gives up on a silent host in 150 s if it has nothing to send. Giving up closes the client and repeats nothing |

**Cost.** A backend that hangs after it has read a call holds that client's messages, and can fail a drain, for over 5 minutes, where it was 15 s.

## A backend that ignores `Expect`

Only silence shows it, so no single request can prove it.

| option | result |
|---|---|
| refuse its `OPEN`, unless the operator opts out | the least code, but Python's `http.server` and `wsgiref` would stop working by default |
| wait for seconds at the first `OPEN` | a longer stall makes the same mistake, and clients time out |
| ask again with later `OPEN`s, at gaps that double | what there was: five states, and wrong until somebody connected |
| probe with a client's own `PONG` | its answer may have messages, so losing it is a silent gap, and closing for it is W74b again |
| **two probes that belong to no client** | chosen |

The first probe shows that the backend is running, and how slow it is. The second waits twice that long. A server that says to continue is mistaken only after three stalls in a row, the last twice as long as the one before.
Until then no client's message goes unasked. A backend that has always said to continue sees no probe.

Ten clients each had five messages echoed by a fresh proxy:

| Python backend | before | now |
|---|---|---|
| HTTP/1.0, one thread | 0.28 s | 0.89 s, and two probes |
| `wsgiref` | 0.39 s | 0.91 s, and two probes |
| HTTP/1.1, threads | 0.32 s | 0.35 s |

**Cost.** Every `OPEN` now carries `Expect`, which is one more round trip to the backend.

## What stays

- A balancer that answers 503 after it has passed a call on causes a repeat. The guide says so.
- A keep-alive has no body to hold back, so one that a stopping backend drops unread, or that a balancer answers with 502, closes its client. We looked for a way to give it a body. An empty chunked one
  is left in the connection by servers that read only `Content-Length`, and any event would change what backends are sent.
- A backend that dies with a call closes that client, whose later messages are dropped. GRIP has no number by which to send a call twice.

## A second reading

By a model that wrote none of the above. Forty clients, half of them idle with a keep-alive of 1 s, used the real program with Node, Python and Go backends. Three graceful restarts lost and repeated nothing.
They closed two idle clients of Python's, whose keep-alives it dropped. By reading, 63ae1b46 closes those too.

| found | 63ae1b46 | the change above | now |
|---|---|---|---|
| Node is away for 3 s behind nginx, which says to continue by itself and then answers 502 | 20 of 40 closed: the speakers | 40 | 1. After one call in doubt, the others wait behind a probe |
| `http.server` raises `KeyError` on the probe's ID, so nothing shows that it ignores `Expect` | 50 of 50 messages arrive | 0 | 50. A drop as soon as the body has left counts as an answer |
| it answers 200 first, and then reads | 33 of 50 | 0, silently | 44. A bare 200 to events that never left has them sent unasked |
| one route ignores `Expect`, and a busy one does not (a test) | recovers, by reading | never served: the busy route cleared the doubt | served. The doubt is each socket's |
| as many calls hang as there are turns (a test) | the others wait 15 s | they are closed, and would be for 5 minutes | a call gives up its turn at the timeout |

**What has no fix.**
- The first client to meet a 502. nginx gives it both when it has no server and when one dies with the call. A probe before every call would only narrow that, and double the backend's load.
- A hung call still holds its own client. A probe on another connection may be answered while this one is cut, or is backing off after a cut, so giving up on that evidence would bring back the loss of L37b. The wait ranks below that.
- A backend that answers before it reads has acknowledged what it does not have. The proxy may close the connection as the body is being written. (But see L37c, below.)

| tests | verdict |
|---|---|
| L37b's and W74b's, and `faults_test.go` | as strict, or more |
| the two that set the grace to 0 | as strict about the close and its cause. Its time is the decided cost |
| `TestAKeepAliveThatMeetsARestartClosesNobody` | weaker for 502 and 504, and must be: it demanded the guess that left a gap. `TestABalancersFailureClosesOnlyTheFirstClientToMeetIt` keeps the rest |
| `TestABackendOfBothKindsChangesAProxysMindOnlyOnce`, deleted | **weaker**: nothing kept one route from answering for another. `TestARouteThatIgnoresExpectIsServedBesideOneThatDoesNot` does |
| the others in `expect_test.go` and `unsent_test.go` | as strict. They allow the probes, and count them |
| the case of 0.1.0 in `late_test.go` | went with its code |

## L37c: a backend that answers before it reads

A third reader, also a model, does not agree that this has no fix, so it is a known issue. It has three forms. The first was run, and the others are by reading.

| a 200 that closes its connection comes | what happens | what would mend it |
|---|---|---|
| with events of its own, before `100 Continue` | the client's events never leave, and its next ones follow the gap: 12 of 12 runs of `TestABackendThatAnswersBeforeItReadsMissesNothingSilently` | close the client. That would also replace the `CLOSE` of a backend that refuses a call by its headers alone |
| while events that go unasked are being written | net/http closes the connection under the write | send them again if none has left, and otherwise close the client |
| once they are in the proxy's socket | the proxy closes with a reset, which drops what has not arrived | end with a FIN if any are unacknowledged |

None was built. No one of them closes the case, and the last two need the proxy to take the connection's end from net/http. A mistake there would close the clients of sound backends.
To fail every 200 that overtakes its events would close those of a server that keeps its connection and reads afterwards, which loses nothing.

`TestAStreamThatCannotBeDecompressedIsRefused` was read too. It is stricter than the test that it replaced about what cannot be read, and fails if the limit on size or the decoder's error is dropped.

### The fix

One rule covers the three forms: **a 200 counts once the backend's host has acknowledged the whole request.** The proxy goes on writing, and then asks the kernel (`SIOCOUTQ`).
A backend that read first has acknowledged everything with its answer, so it waits for nothing and cannot be closed by mistake. If the connection ends first, the client is closed.
A bare 200 that closes its connection before the events have left still has them sent again. An `OPEN` or a probe need not be delivered.

| option | result |
|---|---|
| keep net/http's transport, and put off its `Close` | not built. It never sends a held body after an answer that closes, and does not say when its last write has ended |
| end every connection with a FIN | not built. It tells nobody if the bytes never arrive, and keeps a port for a minute. Only one whose answer overtook its request ends so |
| **a pool over `Request.Write` and `http.ReadResponse`** | chosen (`post.go`, `pool.go`). The events' transport, its clones and the probes' transports are gone. We guessed that it would be shorter, and it is longer |

**Costs.** Two system calls for each call. A backend that answers `CLOSE` from the headers alone, and closes unread, gives its client 1011 in place of that status.
**Left.** A backend whose host has the events, and that answers 200 and never reads them, looks like one that read and ignored them. Outside Linux the proxy only ends with a FIN.

### What a second reader found

A model ran the real proxy against stock servers of Go, Node and Python, with TLS, restarts, 1xx answers, trailers and pauses.

| what happened | fix |
|---|---|
| By reading: after a pause, a call could take an idle connection whose wait had not ended yet, and which the backend had closed | The pool looks at its age, as net/http's does |
| A backend that closes idle connections after 5 ms made 3 new clients get 502, though their `OPEN` had not left | Such a call is made once more, on a new connection |

**A wrong guess.** On an overloaded host, pauses of 3 s gave 1011 to up to 6 of 24 clients, with a backend that ignores `Expect` and closes a silent connection after 2 s. We blamed the first row, but that went on after its fix.
With less load, neither build closed any in three runs. So probably those pauses fell between a call's connecting and its writing. Without `Expect`, the proxy does not send such events again.
