# H18: sockets that were removed

**Found by:** the review of 10ca791.

**How it showed.** A second `relay store` failed on its port, but had first deleted the running one's sockets. That one stayed up, and answered nobody new.

**Cause.** The directory was emptied unchecked, and nothing ever looked at the sockets again.

**Fix.** A member locks its directory, and a second is refused. It looks for its sockets each second, and restarts within the process if one is gone.
An agent looks for the workers' socket as often, and listens again.

**Tests.** `TestAStoreKeepsItsSockets` and `TestAnAgentKeepsItsSocket` fail without the fix.

**Cost.** That restart is vetted like any other, so it waits if another member is down.
Under the units, a `/run/relay` that is itself removed cannot be made again: the store exits, and the agent logs it until it is restarted.

**Review.** The agent's socket and the store's whole directory of sockets were removed at once. Both came back, and new workers and a drain then worked.
