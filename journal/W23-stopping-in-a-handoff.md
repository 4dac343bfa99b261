# W23: a clean stop in a handoff ended connections

**How it showed.** An agent that got SIGTERM in a handoff cost the connections that had `TCP_USER_TIMEOUT`. One that got SIGKILL cost none.

**The cause.** Closing a borrowed descriptor let the socket's timeouts run again, though it was still frozen.

**The fix.** Only a verdict does that now. It costs nothing.

**The test.** `TestAnAgentThatStopsLeavesFrozenSocketsPatient`, in `server/internal/daemon/agent`.
