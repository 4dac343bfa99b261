# L7b and L8b: after Close, there may be no loop to return to (L7c is open)

**Found by:** L7b: a reviewer of L7's fix. L8b: a reviewer of L8's. L7c: a reviewer of the fix for both.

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

**No fix is possible.** To be answered, the connection needs code that will read it. The library can reach an application's code only by returning from a call: `Accept`, or a call on the connection.
Its handler called `Handoff` and returned, and the loop has ended, so no call is pending or will be made. That leaves another worker, and the case is that all of them refuse, or there is none.
So the only cure is never to ask for a `Handoff` that will be refused. But `CheckState` judges the state, and the state does not exist before `Handoff`. To ask for none after `Close` is L7b,
to overrule `CheckState` breaks P68, and to end the connection loses its input. Waiting is the one choice that loses nothing, and since [L8c](L8c-the-agent-keeps-copies.md) the wait outlasts the process.

The exit of a process that still held such a connection lost its input. That was [L8c](L8c-the-agent-keeps-copies.md).
