# B10: a reload accepted a backend that the agent does not allow

## The problem

The guide said to change backends with an edit and a reload. If the agents' `allow-backend` lacked the new one, `--check` passed, the log said "reloaded", and 20 of 20 new clients were reset.
Health checks leave from the host's address and need no permission, so they passed too.

## The options

| option | outcome |
|---|---|
| Dial such a backend from the host | Clients are served, and none of them can ever move. A mistake in the settings would show only at the next drain |
| Read the agent's settings file | The list may come from flags or the environment, and the file may be newer than the running agent |
| Send the list in `Vips` | `--check` has no listener, and a `Hello` makes a worker that a drain waits for. The edge would also repeat the agent's rule for which backends need permission |
| **A link that only asks: `Check` and `Checked`** | Chosen |

## The rule

`--check` and a reload fail if any backend is forbidden. A name is forbidden if all its addresses are.
A new process has no last settings to fall back on, so it refuses only if a listener would have no backend at all, and otherwise logs an error.
Refusing always would turn a crash into an outage, once somebody had taken a retired backend out of `allow-backend` first.

Root's `--check` passes a backend that is allowed for any one user, since the service runs as another. The reload is judged as that user.

An agent that is absent, silent for 2 s or of 0.2.0 forbids nothing, because the edge must be able to serve without one.
So this does not see a list that shrinks later, or a name whose address changes. Those dials fail, and are logged and counted as before.
