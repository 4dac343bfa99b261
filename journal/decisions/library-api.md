# The library's API, and what is behind it

Figures are from a shared 32-core AMD EPYC virtual machine with a load average of 20 to 28, so they are rough:

    go test . -run Idle -v -bench . -cpu 4 -count 4

## One way in, one way out

An application has to be stopped at a point where it can describe itself. We weighed three shapes, on paper only.

1. Callbacks: the library calls `Save` and `Restore`. They run beside the handler, so every application needs a lock
   around its state, and the library still cannot know about bytes that the handler has read and not used.
2. An event loop that owns the connection. Always at rest between events, but it is no `net.Conn`, so nothing existing fits.
3. An error from `Read`. The handler stops itself where it already handles errors, and calls `Handoff`.

We chose 3 for Go. (The Python example is 2, where it is natural.) New, moved and aborted connections all come out of
`Accept`, so the code for a failed move is the code that runs on every move. The line server in `docs/adoption.md`
changes 12 lines besides its imports.

`Write` does not report a move, because a handler halfway through a reply cannot describe itself. It stops blocking
instead, and the rest travels, up to 8 MiB. Once a handler has seen `ErrMoving` it cannot be untold, so if the agent
gives up meanwhile its `Handoff` brings the connection back out of `Accept`. At first a withdrawn `Yield` made writes
block again in that case too. That was wrong: TLS waits for its `Write` before it hands off, so a shut window held it
until the next `Yield`.

## No system call outside the lock

A write to a socket in repair mode can corrupt it, so parking must know that nothing is in progress. Every call is
non-blocking and made under the socket's lock; waiting happens in the runtime's poller, outside it. We feared that one
lock for both directions would cost throughput. It does not show, probably because the kernel has such a lock too.

| medians of 8 runs | `net.TCPConn` | `relay.Conn` |
|---|---|---|
| 500 bytes there and back | 17.9 µs (16.4-20.8) | 19.0 µs (16.7-21.2) |
| 32 KiB written, with bulk both ways | 36.0 µs (29.4-46.7) | 35.1 µs (32.4-44.1) |

Neither allocates. An idle connection takes 950 bytes of heap and no goroutine. One process, playing source, target and
a fake agent on 4 threads, moves 30,000 connections a second.

The first benchmark had us 27 to 64% slower, all of it inside system calls. Only our side had a thread asleep in the
poller, which every packet woke. With one on both sides, as in any real server, the gap is what the table shows.

## Close keeps the descriptor

An orphan has no descriptor, so it cannot move. `Close` therefore flushes, shuts down and discards input until the
kernel says that the connection has ended. Only the client taking our bytes counts as progress, or one that kept
sending could keep the descriptor. After a minute without progress, a client that lacks bytes gets a reset, never a
clean end to a short stream. One that has them all gets nothing, and its orphan lives for about a second.

## A worker with no descriptors to spare

Lending a socket duplicates it. In the first version a failure to do so ended the link, and left the socket parked until
a descriptor came free for the next one. Now the `Yield` is declined. Accepting also stops a sixteenth short of the
limit, so that a full worker can still be drained.

## Mistakes

Turns to read and write first belonged to the socket. So a `Read` on a closed connection could wait a minute behind the
goroutine that was closing it, and one on a handed-off connection for ever, behind its successor. `nettest.TestConn`
caught it once, on two busy cores, after passing without that load. Turns now belong to each `Conn`.

The stream test first let 8 clients send without limit, and on two cores under the race detector it had not done its 100
rounds after three minutes. Nothing was stuck: each step of a handoff waited its turn behind busy goroutines. The test now sends
a fixed burst with each handoff, and checks the total too. The lesson stands for production: a worker with no CPU to spare
answers late, and its connections become stragglers.
