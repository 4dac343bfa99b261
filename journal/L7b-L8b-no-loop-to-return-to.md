# L7b and L8b: after Close, there may be no loop to return to (L8c is open)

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

## What is left: L8c

The process may exit, with no `Retire`, while it holds such a connection. No application is left on the host to read the input.

| way out | why not |
|---|---|
| serve it before the verdict | it may be live elsewhere, so its input would be read twice |
| have `Accept` or `Close` wait for ever | a dead agent would hang `Shutdown`, which waits for both whatever its context says. And nothing makes a process wait for either |
| under `Shutdown`, serve it on a copy of the server | handlers would begin after the application had asked for none, and `Server.Close` looks the same to a listener. `net/http` drops such requests by itself too. Not built |
| have the agent keep it | the agent may be what is missing. Where it is there, this would work, but it needs an agent that owns sockets across its own restarts. Not tried |

`Retire` is that wait, with a deadline of the caller's choosing. `TestAnExitWithNoRetireLosesNoMoveThatIsUndecided` is expected to fail.
