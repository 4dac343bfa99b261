# The thirteenth check of the promises, and the first of pairs

By a model that wrote none of the code. It recorded what clients sent and got at f258707a, in 31 rounds with seed 13687. The host's load was 140 to 450, so the 200 ms was not judged. Later fixes were not in that build.

| rounds | result | cause |
|---|---|---|
| 25 | held | |
| no-daemons, hostile | P10 and P11: six waits of 3.8 to 7.4 s | The host. Those clients wrote 3.8 to 7.1 s late. On the wire each segment was answered within 4 ms |
| half-open | P1, once: a new sender acknowledged less than the last | Relay, but no byte was lost (K19f) |
| paced, freeze, agents | not carried out | Two captures dropped packets. The third got an empty `lab status`, probably because the checker stalled too. Run once more, all three held |

**K19f.** A frozen gateway had half a handshake. Its client connected to the successor, got all 213 bytes back, and closed. After the thaw the old handshake moved, and two owners prompted that client ten times in 80 s.
It answered nine with a reset, which would have ended a kernel's half-open socket. The gate reports only ACKs.

## Pairs

Client and backend checked every byte, while pairs arrived, half-closed and stalled.

| faults | pairs | result |
|---|---|---|
| drains with agents killed, a source or target paused, cut or frozen, or the store paused | 4,325 | Nothing lost. One drain failed, naming a pair that was dialled while its agent was away (X35) |
| an agent dies after a chosen step, and a second fault follows | 806 | Nothing lost. The first drain failed for good (L35g) |
| the same after the fix, in all 16 combinations | 2,560 | Nothing lost, and every repeated drain finished |
| four buckets, so that a successor dials among an unheard owner's tuples | 920 | 20 were reset. One could not move |
| the same after the fix, with `Linger` at ten minutes and longer stalls | 920 | Nothing lost. One could not move, with L35g's signs though no agent restarted. That was not traced |

We first took the 20 for a loss. Each had a reader that took nothing for 80 s or more, which is past `Linger` for a closed connection.

**A dial before its client has a place.** One pair had been told that no egress address was steered with it, and so had dialled from the host. By reading, its worker's report was still unplaced. It is now told to ask again.

**L35g.** A group is placed whole or not at all. A new agent saw a straggler's leg in TIME_WAIT and ended it, before the worker had linked. We first guessed that any ended leg would do that, but a reset one moved.
A new agent now waits a second. Doing so for any lost link too made `move` count an ended connection, and was taken back. The cure is to move an ended socket apart from its flow.

## A last worker, and `Close` with no bound

With pairs arriving, a last worker that closed or retired both its ports together lost and refused nobody. One that retired them in turn refused 139 new clients in the 40 s that it allowed the first (X34).

| changed test | second reading |
|---|---|
| `TestCloseFailsRatherThanWaitForEverForItsOwnCaller`, now `TestCloseSaysWhomItIsWaitingFor` | As strict: the log, the client's bytes and the end of `Accept` are still checked |
| `TestAnExitAfterCloseHasGivenUpResetsNoClient`, now `TestAnExitAfterCloseResetsNoClientHoweverLateTheNextWorkerIs` | Stricter about the client, whose bytes must reach the next worker. It waits 2.5 s, so it would pass with the minute back |
| `TestNoBoundEndsTheWaitForAVerdict` | As strict: it shortens the one timer that is left |

Only the core's test shows that the buckets leave at once. The fleet's would pass after 8 s too.
