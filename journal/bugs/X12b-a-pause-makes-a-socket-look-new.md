# X12b: a hidden pause makes an old socket look new

**Found by:** a reviewer of H12e's fix, by reading.

**Narrowed, and open.** It was found by reading, and is shown only in the core (`TestAPausedGatewaysAbandonedSocketDoesNotEndItsSuccessorsConnection`).
The simulation cannot find it, since its clocks show every pause.

**Cause.** When two gateways have a socket for one tuple, the newer wins. Each measures its own socket's age. If a hypervisor hid 20 s from a gateway,
its sockets look 20 s younger. One that began shortly before the pause then beats a successor's that began during it, and the successor destroys the live one.

Both fixes rest on a fact that needs no second clock (`handoff/pause.go`). A gateway proves each second that it has no successor.
What began before that proof, in a bucket that is not quiet, is older than any socket that the gateway has not heard of.

## A TIME_WAIT: fixed

[H12e's fix](H12-a-gateway-that-goes-with-the-store.md) let a TIME_WAIT that looks newer end a live connection, and a busy gateway has thousands. Successors were excepted, but a restart, a handoff or a raised claim made them forget that they were.
The rule is now the other way round. A TIME_WAIT ends only a socket that began before the owner's last proof. An owner that has forgotten that time keeps its connection.

**Tests.** `TestAPausedGatewaysTimeWaitEndsNoConnectionWhateverBecomesOfTheBucket` failed before, in all three cases. H12e's two tests now give their owner such a proof; their assertions are the same.

**Cost.** H12e is back for an owner's socket that began after that proof, or in a quiet bucket, or if its agent has restarted. Seed 1152921504827849919 failed again, as did 1 of 100,000 fresh schedules of `TestSkippedGateways` (1152921504847925979). So `make sim` can fail.
Counting up to the moment when the owner raises its claim would cover that seed. But a stale front can bring the owner a new client in a lost successor's pause, and the owner sees the same in both cases.
One of them must lose, and a reset for a connection that has ended is the lesser harm.

## An open socket: narrowed

A successor waits until the proof has run out. So a gateway that finds one within 3 s of its own proof knows that its clock has missed a pause. It then lists what began before that proof as a day older than it seems.
Nothing changes without such a pause, and no message changes, so a successor of any build heeds it.

**Tests.** `TestAGatewayWhoseClockMissedItsAbsenceDoesNotListItsSocketsAsYoung` failed before. See also `TestAPausedGatewayAgesOnlyWhatIsSurelyOlderThanItsSuccessors`. In over 140,000 schedules, no gateway believed in a pause that had not happened. No real hypervisor was tried.

**What is left.** The socket began after the last proof, which is normally under a second before the pause. Or its bucket was quiet. Or the agent restarts, or needs over 2 s to read the store when it wakes.

## Review

The trade stands: undoing it would lose a live connection to spare one that has ended. Its seven mutations are caught. The second seed still fails, and its trace is H12e.

Two gaps in the tests were closed. None saw the proof's time reach the Node, so H12e's fix could have been switched off unnoticed (`TestATimeWaitEndsOnlyWhatBeganBeforeTheOwnersLastProof`).
And H12e's expected failure had one of its three cases, not the quiet bucket that its first test used to have.

Only read: a bucket that arrives after the proof is not quiet, so its holders have answered, and a handoff keeps ages. A gateway that returns within 3 s with no pause, as after a loss of the store,
finds no successor, and so ages nothing. The decoder takes an age of any size.

## What lost

| option | why |
|---|---|
| A successor's open socket always wins | It passed the test of X12b. But the simulation then reset a client, with no pause hidden, in 1 of 30,000 ordinary schedules and 4 of 3,000 with skipped gateways |
| Age the sockets of that last second too (not built) | They cannot be told from those that a stale front brings just after the pause, which are live, and would lose |
| Know no ages from before a [leap of the gate's clock](../../docs/design/liveness.md#proof-before-a-reset) (not built) | A slow packet counts as a leap too, so live connections would be lost with no pause at all |
