# V36: a drain cut streams and pipelined requests, and exited 0

**Found by:** a reader of the guide, and then a tester of the library.

**How it showed.** Middleware admitted streams by a token that lasted 5 s. A later drain closed all 50, and exited 0.
And a request that was pipelined behind a response which a move had completed met `ReadTimeout` while its client was still reading that response.

**Cause.** A stream meets the next host's middleware only after the commit, and nothing counted its end there. The pipelined request began as soon as the move had taken over the last write, with its timeouts.

**Fix.** `relayhttp` tells the library while a stream is being taken up, and if it is refused. So the drain [waits, stops and fails](V5-closes-that-were-not-counted.md).
A pipelined request waits until the backlog has gone, for at most the `WriteTimeout` that the last response would have had. Its connection can move meanwhile.

**What lost.** To ask the middleware before the commit would cut nobody off. But the target has no connection to show it yet, and on the source it would see a second request while the first is running, which a limit of one stream for each user would refuse.

A tester then found that a panic in a resumed handler, or in an `Upgrader`'s `MovedIn`, was not counted. Both are now.

**Tests.** `relayhttp/refusal_test.go`, `TestAPipelinedRequestIsNotChargedWithWhatAMoveLeftOfTheLastResponse`.

**Cost.** The streams that have moved by the first refusal are still closed. Middleware avoids that with `Resumed`. A drain waits up to a second for a handler that says nothing at first.
The refusal of a client that has half-closed is not counted.

**That rest cannot be fixed.** A stream carries on only through its handler, and Relay can reach that only through the server's middleware, which puts the user in its context.
So once the middleware refuses, no host can serve it, and an aborted move meets the same refusal on the source. The stream could only have stayed, if Relay had known before it stopped the handler.
To know, it must run the middleware, which spends a token that is good once; and one that passes may still expire before the move. `TestAStreamOutlivesItsToken` is expected to fail.

There is since [a design](../decisions/a-stream-is-admitted-before-the-vote.md) that would keep such a stream on its source. It is not built.
