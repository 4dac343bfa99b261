# L8c: a worker's exit lost what its closed listener held (L8d is open)

**How it showed.** A worker closed its listener and exited, with no `Retire`. It still held a move that was undecided, or clients that no other worker had taken, as in any restart
of a host's only worker. Their input had been acknowledged, and nobody read it.

**Cause.** The worker had the only descriptor, and the only cargo.

**Fix.** From `Close` on, the library gives the agent a copy of each socket that no application is serving (`copies.go`). When the worker's exit ends that link, the agent's keeper
(`internal/keeper`) links to the agent in the worker's name, with its beacon, and retires. To the core that is a link which was lost and made again, so no decision changed:
verdicts, transfers and drains treat it as any worker.

The danger is a stale copy, which would have input read twice. So what can change is in a table in shared memory, written before the socket is touched.

| instead | why not |
|---|---|
| give the sockets away at `Close` | `Serve` could not take them back, and an agent's restart would lose them while their worker lived (P21) |
| withdraw a copy by a message | the worker may exit before it is sent, or must wait for an agent that is paused |
| have `Accept` or `Close` wait for ever | a dead agent would hang `Shutdown`, and with it the restart (P10). And nothing makes a process wait for either |

**Tests.** `TestAnExitWithNoRetireLosesNoMoveThatIsUndecided` has lost its mark, and now also demands that the next worker read the input. `copies_test.go` has state, a backlog, and a copy that must be void.
`TestAWorkerThatClosesItsListenerAndExitsLosesNoInput` does it on a fleet: before a restart, before a drain, and in a move whose agent is paused. The scripted agent of `link_test.go` closes links for copies, as an older one does.

A worker with 1,000 such clients was also killed in the middle of their transfer, and of a drain, eight times each. Every client was accepted once, and answered.

**Cost.** Such a client now waits for the next worker, where it was reset and could reconnect at once: for a minute if it has sent nothing, and otherwise without limit. A drain moves it, or waits
for a worker here if the client has reset it. The protocol has three more messages. After `Close`, `Close`, `Accept` and `Handoff` wait for the copies to be sent, up to a second if the agent takes none.
The agent spends up to 256 MiB and an eighth of its descriptors. An exit in the very middle of sending a backlog keeps the input, and ends the output with a reset.

## What is left: L8d

A socket lasts only while some process has a descriptor for it. If the worker exits while there is no agent, or the agent then stops too, both of Relay's processes on that host have gone.
Only a third could help. A child of the worker is killed with its unit or container, and the worker cannot wait without letting Relay's failure hold up a restart. The agent could leave the sockets with systemd
across its own restart. That was not built: it covers neither an agent that is dead at the exit nor another supervisor. Any holder must also have a bound, and so can be full.
A paused agent has only its socket's buffer, which holds a few hundred copies.

The agent logs that it holds such connections, that it has no room, and that it is closing them. `TestAnExitWithNoAgentLosesNoMoveThatIsUndecided` is expected to fail.
