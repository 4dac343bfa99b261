# Cause 1: a connection that had been reset could not move

**Closes:** [L35](L35-requests-of-a-client-that-has-gone.md), [L30d](L30-an-end-untold.md), and two leads: a departed Tidewater client failed a drain while the log was paused, and a drain overlooked a client that reset in an accept queue.

## The problem

TCP acknowledges input long before an application has dealt with it. When the client then reset, the socket was in `CLOSE`, which repair mode cannot restore. Each server had to choose between
losing that input and letting any client fail a drain. Tidewater lost it (128 of 200 `PUB`s were published), the chat read on for 5 s, and the proxy failed the drain.

If nobody had accepted the client yet, the socket was in no table that `sock_diag` lists, and no worker knew of it. A drain exited 0, and the power-off lost the input, in 3 runs of 3.

## The change

The worker reads what is left, and the error, into the cargo. The snapshot has only the addresses and two sequence numbers. The target restores an established socket with both windows shut,
and activation hands it a reset over loopback and clears the error. To the next worker that is a connection which was reset just after its move. So the worker protocol has no new message, and a released worker can be the target.

The flow's route goes with the snapshot. So the connection stays while the kernel has a newer connection on its tuple, or a client may hold a SYN cookie for it. If both ends had closed, the TIME_WAIT's numbers go along, so that a repeated FIN is still acknowledged. It moves only in a follow-up, after one dump has found it ended.
Most are closed within those 10 ms, and a target of 63ae1b46, which refuses such a snapshot, then holds up no bucket.

A drain ends only once it has seen each accept queue empty, of the listeners on ports that the gate has open and at addresses that include a VIP. It polls the workers after that.

| option | why it lost |
|---|---|
| Send cargo with no descriptor | Every worker would need a second kind of connection, and the released ones would drop their links |
| Give the target a socket that is closed from the start | An abort is recorded by destroying the dormant socket by its tuple. A closed one has none, so after an agent's crash both hosts could read the input |
| Let the agent peek at the input and the error | The kernel reports the error once, and no call says whether a FIN came before it without taking it. After an abort the application would read a clean end |
| Move it apart from its flow | That would also cure the two cases below, but needs a commit record and a recovery of its own. Not built |
| Wait for every listener on the host | One full queue of `sshd` would fail every drain |
| Wait for a moment when all queues are empty | Health checks to a busy worker could put that off without end |

## What still waits

A drain waits for the application, and fails after 35 s, if the connection's tuple has a new connection, or if it ended before its worker reported it and its bucket has gone.
A worker on the released library keeps a connection that has input left, as it did.

It also waits until a server on an open port [has closed each socket that had input](L35d-open-ports-sockets.md).

## Cost

One `TCP_INFO` for each connection that is handed off, and one list of the listeners for each look at an empty gateway. Neither was measured.

## Tests

`TestAConnectionThatWasResetMovesWithItsInput`, `TestAConnectionThatWasResetDoesNotTakeItsSuccessorsPackets`, `TestADrainWaitsForAClientThatResetInAnAcceptQueue`, `TestAClientThatHasGoneHasAllItsPubsSequenced`,
`TestAResetClientOfARouteThatStaysAwayHoldsNoDrain`. `TestNoEndingLosesInputOrOutput` now moves such connections under every one of its faults.

## Second reading

By a model that wrote none of the change.

| tests | verdict |
|---|---|
| Tidewater's, the chat's and the proxy's departed clients | Stricter: each was an expected failure or had a longer timeout, and the counts are now exact |
| `TestInputOutlivesAFailedWriteAndAMove` | As strict: the same state and input, now on the target |
| `TestAClosedListenerPassesOnAClientThatWasResetUnaccepted` | Was weaker: with two readers, one client's input could be read twice and the other's never. It now wants each client's once |
| `TestAConnectionThatWasResetDoesNotTakeItsSuccessorsPackets` (new) | Had the same gap, and is mended likewise |

`TestTheInputOfAClientThatHasResetIsReadOnceWhereverAnAgentDies` kills each agent at nine points of a follow-up. Nothing was lost or read twice.
Nor was it when 36 Tidewater clients (plain, TLS and WebSocket) sent 10,800 `PUB`s to a paused log, reset, and were drained twice before a power-off.
One early run of that test never counted all 24 of its clients, before any fault. A reused port would explain it, and the test now rules that out. 9,000 more clients did not repeat it.

The simulation now moves connections that both ends have closed: 2,077 in 15,000 schedules of `TestEndedConnectionsMove`, with no broken promise. It catches a snapshot that leaves its TIME_WAIT's numbers behind.
In 10,000 schedules it did not catch a new agent that ignores the gate's note of a commit, so only the test above covers that. It does not move a connection that was reset, since it checks nothing of such a client's input.

**The late report is not rare.** With 1,500 clients that sent and reset, beside one drain after another on three busy cores, 3 runs of 5 had a drain wait for one. A sweep found no socket 6 ms after the SYN-ACK, the bucket
began to leave, and the worker's report came 23 ms later. All 1,500 inputs were read once, and the drain fails only if the application is stuck for 35 s too. To keep such a handshake in the ledger for longer would only
narrow the race, and would have every scan hold up a drain. The cure is to move the connection apart from its flow.
