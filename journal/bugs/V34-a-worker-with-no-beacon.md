# V34: a drain overlooked a worker that had no beacon

**Found by:** a reader of the protocol's reference.

**How it showed.** The Python worker, with its beacon taken out, was paused while the agent restarted. It had acknowledged input from a client that then reset. The drain exited 0.

**Cause.** Such a socket is in none of the kernel's tables, and nothing told the new agent that the worker existed.

**Fix.** The worker's process stands in for its beacon (`beacons_standin.go`). The agent pins its ID at its first client, and asks the kernel whether it still runs. So a drain waits for it and names it, and a transfer's outcome is kept for it.

| what lost | why |
|---|---|
| reject a `Hello` with no beacon | 63ae1b46 allowed such workers |
| read its descriptors in `/proc` | the agent would need `CAP_SYS_PTRACE` |
| begin at its `Hello` | built: a link that never had a client held up drains, and kept its port from other users |
| wait for its process even if it held nothing when its link ended | one that has closed a listener, and lives on, would block every drain |

**Test.** `TestADrainWaitsForAWorkerThatHasNoBeacon`.

**Cost.** If such a worker drops its link and its sockets without `Closed`, and lives on, drains wait until it exits. So they do if its ID is used again while no agent runs.

## A worker whose process says nothing

The agent knows only the process that connected, and only in its own PID namespace. Nor does it know of clients that an idle worker accepts with no link.

**Fix.** A `Hello` with no beacon has the gate [note every socket](L35d-open-ports-sockets.md) of that port until it is closed, and the agent notes each that such a worker adopts.
A drain waits for the notes. A transfer's outcome is kept while a noted socket goes unreported at two looks in a row.

To note every port's sockets lost. A note that both watchers miss fails a drain, and services with beacons would have run that risk for nothing.

**Tests.** `TestADrainWaitsForAClientThatAWorkerWithNoBeaconNeverReported`, `TestTheNotesOfAWorkerWithNoBeaconHoldUpNoMove` and `TestATransferIsRememberedForAWorkerThatCannotBeSeen`.
The last shows that the agent withholds its survey, and `TestATransferIsRememberedForAWorkerWithNoBeacon` that the verdict is then right.

**Cost.** A lookup in an empty map for each segment that a gateway sends. With such a worker, the costs of an open port. If it is outside the agent's cgroup and closes a socket while no agent runs, the next drain needs `--evict`.
