# S10: any HTTP client could block a drain

| how it showed | cause | fix |
|---|---|---|
| one byte behind a stream's request | a move was heard only by net/http's background read, which ends at the first byte | that read gets no bytes, and goes on listening. So does a goroutine, after a FIN |
| `PRI / HTTP/1.1`, or anything malformed | it pinned the connection | only real HTTP/2 and hijackers pin |
| a pinned connection that the server had closed | the pin lasted until the client closed too | it lapses a second after `Close` |
| an unfinished head of 1 MiB | too big to travel, and each attempt renewed its timeout | it stays, as a request under way does, for 15 s of a drain |

Looking for more of the kind found three.

- A client that pipelines and never reads kept a response from ending. While a move waits for a Stay, up to 256 KiB of output now joins the backlog.
- A stream that was asked for by HEAD or POST, with a body or with a huge head could never move. It is closed after 15 s of a drain. Its handler is `Resumable`, so its client can reconnect.
- A body that never came. If the server has no `ReadTimeout`, a drain waits 15 s for each kilobyte.

**Tests.** In `relayhttp/hostile_test.go`: `TestAStreamMovesWhateverItsClientSendsBehindIt`, `TestNoRequestHoldsUpADrainOfAServerWithNoTimeouts`,
`TestABodyThatTricklesIsEndedAndOneThatArrivesIsNot`, `TestAClientThatReadsNoAnswersMovesAndGetsThemAll`, `TestAPinnedConnectionMovesOnceTheServerHasClosedIt`.

**On the way.** A FIN that arrived before the handler had begun was missed, which showed only on two cores.

**Cost.** A drain can now close those requests, as it does a handshake that is in its way. An honest upload that pauses for 15 s of a drain is
one, unless the server sets `ReadTimeout`. Each connection that does not read may take 256 KiB more memory in a drain.

**What is left to the server.** An upload that keeps coming, or a large download, is bounded only by `ReadTimeout` and `WriteTimeout`. A client that is slow on
purpose looks the same as one on a bad link, and a drain must not cut that one off. The proxy allows a request 5 minutes, which is longer than a drain waits.
