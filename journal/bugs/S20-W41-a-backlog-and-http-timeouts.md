# S20 and W41: a backlog moved net/http's timeouts

**Found by:** not recorded.

[L9](L9-inherited-backlog.md) made the backlog that a move leaves count against no later deadline. [S10](S10-a-client-blocks-a-drain.md) let a drain put the last 256 KiB of a response there,
and relies on the server's timeouts for the rest. The two met in three ways.

**How it showed.**

| | the client | what happened |
|---|---|---|
| W41 | pauses for longer than `IdleTimeout` in a response that a drain completes, and then asks again | It got the response, and then a FIN. With no move, the handler would still have been writing |
| S20 | reads nothing, and sends `Expect: 100-continue` and no body | `ReadTimeout` never came, and with no `WriteTimeout` the drain never ended |
| S20 | reads a download slowly | `WriteTimeout` began again for as long as it took some of the backlog: 6 s for 2 s with the drain's own 256 KiB, and over 20 s behind earlier responses |

**Cause.** A read deadline waited for the backlog only if nobody had been reading during the `Write`. net/http reads behind a request, to hear of the client's end, so `IdleTimeout` did not wait.
It does not read while it writes `100 Continue`, so the body's deadline did. And a write deadline was put off even if it was the one deadline of a whole response.

**Fix.** `relayhttp` tells the library when it is serving a request (`StayForRequest`). The reads that follow a request wait for what a move took from it, and a request's own never do.
While a request holds up a drain, its write deadline is put off only if the handler has set it again since a `Write` was taken over.

**Tests.** `relayhttp/behind_linux_test.go` has one for each row, which fails without the fix. A fourth fails if a handler that renews its deadline is charged with the backlog.

**Cost.** A client that pipelines a request behind a backlog has the plain `ReadTimeout` for its body. If a drain is waiting, it has the plain `WriteTimeout` too. Other servers are as before, and no format changes.

**Review.** With the fix undone, each row's test fails. All four also pass over TLS, and with `-race`. By reading, neither net/http nor a layer renews the write deadline within a request, so no client can. No fault was found.
