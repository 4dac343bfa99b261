# Cause 6: Close returned while the process held sockets (L8d, W50b, L36b; part of L7c)

**The problem.** A Go server stops by closing its listener and exiting. `Close` waited a second, a layer two more, and `Accept` five, and then each guessed that the rest did not matter.
What was left had acknowledged input. Six mechanisms had grown to find it a home: `takeBack`, `AcceptLate`, `awaitPassing`, `closeLater`, the layers' own waits, and the keeper,
with which the agent held copies, and left them with systemd for the next agent. Each fix of the keeper left a narrower window ([L8c](L8c-the-agent-keeps-copies.md)), since two processes that may both die cannot hand a socket over without one waiting.
Three tests were expected to fail.

**The change.** The worker waits. A socket of a closed listener that no application is serving is offered to the agent for a second, and then joins the one queue, where `Accept` or the agent takes it
(`internal/worker/home.go`). `Close` returns and `Accept` fails when none is left, and a `Handoff` after `Close` waits for its own.

- A socket has one `state`, and `enter` is the only function that changes it. That is what makes the count of waiting sockets reliable.
- A layer marks a connection as withheld until the application has it. After `Close` it keeps none: a finished handshake goes back to the queue, with the layer's state.
- `Shutdown` waits for its listener's `Close` and `Accept` whatever its context says. So `relayhttp` waits in neither, and gives the server one last connection that has no client and is active until all is done.
  A request that no other worker takes is answered by a copy of the server. That one stand-in also replaces those of HTTP/2.
- The proxy waits for each closed connection's FIN to be acknowledged. The kernel wakes a writer at that, so nothing polls.
- The keeper is deleted on both ends, with three messages of the protocol.

## Options

| option | why not |
|---|---|
| mend the keeper again | the windows that were left need the worker to wait anyway |
| `Close` waits with no bound at all | **a deadlock.** The guide said "go on accepting until `Accept` fails", and a program may do that after `Close` in one goroutine, or hold a lock in `Close` that its loop needs, as `net/http` does. With no other worker, `Close` would wait for its own caller |
| `Close` waits only while a call of `Accept` is pending | a lone worker whose loop has ended would exit and lose its queue, which the keeper saved. `Close` cannot tell that program from the last one |
| `Accept` gets the queue at once | a program that exits when `Close` returns would kill clients that its successor could have had |
| `Close` also waits for a connection that was told to move | its handler may be the caller. `Handoff` waits instead. A layer's `Close` does wait, since it must see its inner `Accept` return |
| `Accept` fails only when every served connection has ended, which would end L7c | servers close their connections after `Serve` has returned |
| the proxy calls `Retire` again | it would wait for idle clients that never close |

So one bound is left. A wait that only the application may be able to end lasts a minute, and then `Close` **fails** and drops nothing. A wait for a verdict has no bound.
The second for other workers decides only where a connection goes, not whether it is lost.

## Wrong guesses

- My first plan had the layers count their own handshakes. A finished one must then be given back and announced in one step, or `Accept` fails early or spins. Counting at the bottom needs no such step.
- A connection that has left the inner `Accept` is for a moment counted by nobody. A layer's `Close` therefore waits for that call, and asks again if it returned one.
- Two new pointers took an idle connection from under 1,024 bytes to 1,061. Putting the flags side by side gained nothing; dropping a field did.
- I took it that a gateway whose last worker waits in `Close` lends its buckets. It did not: a retiring worker counted as a listener, and only the keeper had been left out. Now none counts, which also serves a lone worker's `Retire`.
- `relayhttp` at first kept its open connections under the lock with which it passes one to HTTP/2's server. A hook that closed a client then stopped the listener (`TestAHookMayCloseHTTP2ConnectionsAsTheyArrive`).

## Costs, and what is left

- A stop waits for an agent that died in a move. A kill is a crash.
- A lone worker whose loop has ended waits up to a minute for a successor. If it is stopped and only then started, and no other gateway takes its buckets, it exits after `Close` has failed, and unaccepted clients are reset. The keeper held those.
- A client that stalls in a handshake delays `Close` by 15 s.
- `Server.Close` closes a request that no other worker takes, as it closes those under way.
- A worker of the last release gets no keeper from this agent.
- systemd still kills a proxy after its unit's 90 s. With no limit, one vanished client would keep the port closed for a quarter of an hour.
- L7c remains only for a `Retire` that begins after the application's own loop has ended.

## Encrypted HTTP/2 alone

A server whose `Protocols` has only `HTTP2` closes a stand-in unread, so it is given `UnencryptedHTTP2` too ([L16](L16-shutdown-and-http2.md)). It then did serve unencrypted clients, on all its listeners.
It now closes them as they arrive (`TestAServerOfEncryptedHTTP2AloneRefusesTheUnencryptedKind`). Refusing such a server outright would have broken programs that work.

## A second reading

By a model that wrote none of the change, against the tests of 63ae1b46.

| tests | verdict |
|---|---|
| `Close` now runs in the background (`closed_test.go`, `stop_test.go`, `stranded_test.go`, `link_test.go`) | as strict, and most now also forbid an early return |
| the worker stays until its successor comes (`internal/worker/exit_test.go`, the waits in `lab/test/endings`, `TestUpkeepUnderSystemd`) | as strict about the bytes, and stricter about resets. They no longer show that input outlasts an exit with no successor, which is the cost above |
| `closeAndExit` in `lab/test/endings` | **weaker.** It had come to hand off before `Close`, so four tests no longer ran the released order. That is restored, and they pass |
| the three that were expected to fail | stricter: each now checks the bytes |
| `TestShutdownLeavesARequestWhoseMoveFailsToAnotherWorker`, `TestNetHTTPAsksForOneBaseContext`, `overdue` | as strict |
| the keeper's | they tested copies. What a client saw of them is covered by the tests that kill, restart and pause the agent under a waiting worker |
| `TestABrowsersStreamIsSavedAsOneThatTakesNoCompression` | **left a gap:** it was the only test of the rewrite that `forbidCoding` still uses. `TestAStreamIsSavedAsOneThatTakesNoCompression` takes its place |

Then servers in processes of their own were stopped under eight looping clients, on a lab gateway: with a successor, alone, and with no agent.
They used `Serve`, a loop of their own, parked connections, both layers, `relayhttp` on two listeners (`Shutdown`, `Close`, `Close` from a handler, HTTP/2), plain `net/http` and gRPC.
None hung. A stop took under 0.2 s, or up to 1.6 s alone, unless a client stalled in a handshake.

- **With no agent, `Shutdown` dropped 5 of about 160 requests,** though the guide says that they are answered. `relayhttp` asked first whether another worker could take one.
  Now that the server answers what comes back, the question is needless, and is deleted (`TestARequestThatMeetsShutdownIsAnsweredWithNoAgent`). Health checks gain too.
- **The minute ended in silence** under `defer ln.Close()`, and in `Handoff`, which returns nil. Each client is now logged. The loss stays if the program then exits.
- **A WebSocket's close frame was dropped** if its client read nothing for a second. That, and no lost message, is how `TestNoEndingLosesInputOrOutput` once failed on an overloaded host:
  four clients of 10,474, each behind over 300 KB, had every byte and then an EOF. Last words that time out now become a backlog (`TestACloseFrameWaitsForAClientThatPauses`).
  They do not set the reset at exit that other backlogs do, which would have cost the data before them.
- **Left:** a connection that the application has wrapped hides its base, so `Shutdown` dropped 5 of about 190 requests with a successor ready. The guide names the method that shows it.
- **Left:** plain `net/http` over `relaytls` took 15 s for a `Shutdown` of 3 s, behind one stalled handshake. A shorter wait would lose the slow client of a loop that calls `Accept`, and the listener cannot tell the two apart.

The README lists what is left as L8e (the minute).

**A `Shutdown` that never ended.** With 40 copies of the library's tests at once, `TestNetHTTPServesWhatComesBackAfterItsListenerIsClosed` hung in one. `Retire` kept offering an idle connection to a worker that refused it.
Each time it came back, the stopping server gave it a fresh 5 s to send a request. One that has been answered and has sent nothing since is now closed, as `Shutdown` closes any idle one.

**Not traced:** one run of CI ended `internal/worker`'s tests with a closed listener that still had a socket, and so had leaked two goroutines. It did not repeat in 64 runs of the package.

## W50c: wrapped connections

`relayhttp` needed three things from beneath a wrapper. It now gets each from the methods of `relay.Conn`.

| need | for a wrapped connection |
|---|---|
| a `Handoff` that does not hold up `Shutdown` | it runs in a goroutine once the inner `Accept` has failed, and the connection counts as open until then |
| whether the kernel has input | `Park`, and then `Read` |
| word that a connection is back | the closed listener is asked every 100 ms, while it has connections |

Finding the base by reflection, or by a marked empty `Unread`, was not built: each fails for some wrappers. Answering on the old server at once would cut off pipelined requests, which a successor can take.

## The minute is deleted (L8e)

After it, a program that ignored `Close`'s error exited, and reset clients whose bytes had been acknowledged. There were three choices.

| with no taker, `Close` | cost |
|---|---|
| fails after a time | that loss |
| returns at once, as an ordinary listener does | the same loss sooner, also where the next worker is a second away |
| **waits** | a program that calls `Close` and then `Accept` in one goroutine waits until a worker starts or the gateway is drained. It waited a minute before |

A wait ranks below a loss, so it waits, and logs each client after `Linger`. To make the wait rare, a gateway whose last worker is stopping lends its buckets at once, and not after 8 s.
It cannot while it has a worker of another port, since nothing may then move without a command. The new test waits seconds, so it would not notice if the minute came back.

The leak above has a likely cause, found by reading. News of the agent between the two steps of `Close` left a queued socket without its timer. `review` now arms it.
