# L7b and L8b: after Close, there may be no loop to return to (L7c and L8c are open)

**How they showed.** A server had an accept loop of its own, or that of `net/http`, and closed its listener. `Retire` then moved nothing that was being served (L7b).
And if a move that had begun failed over 5 s later, and no other worker took the connection within `Linger`, it was reset with its input unread (L8b).
After `Shutdown` that went for any that came back, or was never accepted.

**Cause.** A connection reaches an application only through `Accept`, and the loop had ended. The library then gave up on it, though the process was still there.
`Retire` dared start no move because of that.

**Fix.** It no longer gives up (`closeLater`). A connection that has input or a state waits for as long as the process lasts, and the agent goes on offering it. So `Retire` may move
what is being served. `relayhttp` serves what comes back until its server is shut down (`late.go`).

One whose write had failed could not be lent at all, so it would have waited for ever. A closed listener now lends it, and the cargo's new `failure` keeps the next reader from taking the reset for a clean end.

**Tests.** In `stranded_test.go`. `TestInputThatNobodyCanAcceptGetsAReset` demanded the loss. It now runs with no agent, where no other worker can come,
and `TestInputThatWasNeverAcceptedWaitsForAnotherWorker` has its old scenario.
`lab/test/endings` now closes such loops on a real fleet, with a `Retire` after it and with no next worker for a while.

**Cost.** If no worker ever comes, those clients get silence until the process exits, and a drain waits for them. Under a loop of the application's own,
a connection that `Retire` offers after `Close`, and that every worker refuses, is no longer served meanwhile. We tried to stop after 64 of those. The count missed
the ones that were being offered again, and a process whose `Retire` fails exits anyway, so we took it out.

**Review.** Each test fails with its part of the fix taken out.

| tried | result |
|---|---|
| a state over `MaxState`, with `Close` and then `Retire` | **a new hang**: it could be neither lent nor served. A stranded one now travels all the same (`TestAClosedListenerPassesOnAStateThatIsOverTheLimit`) |
| a `BaseContext` that expects one call | **a new bug**: `late.go` made a second. It now reuses the first (`TestNetHTTPAsksForOneBaseContext`) |
| every worker refuses | **a new hang, L7c** (below) |
| `Shutdown` within a millisecond of an abort, 960 requests | no hang, and 2 s at most. `net/http` read 12 and dropped them, as it drops any request that meets `Shutdown`; 19 with no `Close` first, where `late.go` plays no part |
| a drain on a lab, with two stranded clients and no next worker | the healthy one moved and was answered. The one that had been reset was named, and the next worker read its input and then the reset |
| the same under the agent of 0.1.0 | the healthy one is passed on. The reset one waits, and the link holds |

A worker that does not know `failure` can take such a reset for a clean end. It does get the input.

L7b's test had been given 20 s and a refusal. It has its 2 s and its scenario again, and the refusal has a test of its own. The replacement for
`TestInputThatNobodyCanAcceptGetsAReset` is as strict: the old one demanded a loss. In `endings` the new faults had changed the order of seed 1, so they now come after the others.
The old version of that test passes too.

## What is left: L7c

Once the application's loop has ended, nothing can hand it a connection. So one that comes back gets silence until another worker takes it, and after a release that refuses
every state, that is all of them. `TestWhatRetireCannotMoveAfterCloseIsStillServed` is expected to fail.

We keep the fix, because the old bugs were worse. Without it `Retire` after `Close` lost every connection at the exit, even beside a healthy worker, and a reset threw away acknowledged input.
Nor can `Retire` stop at the first refusal: one bad state would then cost all the others.

## What is left: L8c

The process may exit, with no `Retire`, while it holds such a connection. No application is left on the host to read the input.

| way out | why not |
|---|---|
| serve it before the verdict | it may be live elsewhere, so its input would be read twice |
| have `Accept` or `Close` wait for ever | a dead agent would hang `Shutdown`, which waits for both whatever its context says. And nothing makes a process wait for either |
| under `Shutdown`, serve it on a copy of the server | handlers would begin after the application had asked for none, and `Server.Close` looks the same to a listener. `net/http` drops such requests by itself too. Not built |
| have the agent keep it | the agent may be what is missing. Where it is there, this would work, but it needs an agent that owns sockets across its own restarts. Not tried |

`Retire` is that wait, with a deadline of the caller's choosing. `TestAnExitWithNoRetireLosesNoMoveThatIsUndecided` is expected to fail.

**Is it promised?** The brief is for healthy servers, and lets a source that dies before commit reset its connections. A worker that exits is such a source, and a plain `net.Listener` loses
its queue in the same way. Only the first promise at its full strength covers it, as it covers a crash (X9).

A second engineer weighed the agent that keeps sockets, and found no small form of it that is sound:

- A live agent decides a move well within 5 s. So the undecided move is one whose agent is dead or stopped, and can keep nothing.
- A client that no other worker took has no reader on this host. The agent could only hold it, in silence, for a worker that may never come, where today the client reconnects at once.
- The agent would hold the only copy, so its own restart would lose connections, which today it never does (P21).
