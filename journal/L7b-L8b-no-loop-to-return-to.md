# L7b and L8b: after Close, there may be no loop to return to (open)

**How they show.** A server has an accept loop of its own, or that of `net/http`, and closes its listener. `Retire` then moves nothing that is being served (L7b).
And if a move that had begun fails over 5 s later, and no other worker takes the connection within `Linger`, it is reset with its input unread (L8b).
After `Shutdown` that goes for any that comes back, or was never accepted.

**Cause.** A connection reaches an application only through `Accept`, and the loop has ended.

**Tried.** `Serve` and `ServeParked` have the handler, so they now call it late, and have neither bug. For other servers we weighed two ways, and took neither.
If `Accept` waited for every verdict, a dead agent would hang `Shutdown`, which waits for `Accept` whatever its context says.
If `Retire` moved them anyway, a target that refused would bring back [L8](L8-closed-listener.md), which is worse than an error from `Retire`.

**Tests,** expected to fail: `TestRetireAfterCloseMovesWhatAnAcceptLoopServes` and `TestAnAcceptLoopTakesBackAMoveThatFailsLongAfterClose`.
