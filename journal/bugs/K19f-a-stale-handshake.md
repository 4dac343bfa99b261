# K19f: a stale handshake moved, and its client was prompted

**Found by:** the check of the promises, in the rounds one-way (seed 183611) and half-open.

**The trace.** An unheard gateway answered a SYN, and its SYN-ACK was lost. The client's repeat went to the successor, which served it. The client closed first, so the successor kept no TIME_WAIT.
When the first gateway returned and listed its half-open socket, the tuple looked unused, so it was kept. A drain moved it, and the owner sent a keepalive with the old numbers.
The client, in TIME_WAIT, answered, and that drew a reset. It reset the next keepalive, which the gate ignored. No byte was lost.

We had blamed the ignored reset. But by then two wrong segments had left: the cause is the first keepalive.

**Fix.** A handshake is *doubtful* once another socket may have answered its client, and is then sent nothing. It still moves, and its client's answer still finishes it. The mark moves with it, in a spare byte.

| it becomes doubtful when | since |
|---|---|
| its gateway lists it to an owner, or inherits its bucket | a successor answers SYNs without asking |
| it is answered in a quiet bucket, or moves to one | a holder may have answered first |
| it has moved, and its new kernel answers a SYN for the tuple, or a flood loses notes | that connection can come and go between two sweeps |
| it leaves beside one that had moved here | it may be the gate's note from an earlier ownership |
| the agent restarts before it has moved | the gate has the mark only of those that have moved |

No keepalive leaves while the gateway may have a successor, by the rule for resets. And the gate now ends a moved handshake on a reset with its client's exact number, through a second table of about 3.5 MiB.

| option | why not |
|---|---|
| Send no keepalive at all | Every drain would strand the clients that lost their last ACK and wait for the server to speak |
| End a handshake from before a failover | Its client may be connected, and would be reset |
| Repeat the SYN-ACK instead, as the kernel would have | A client in TIME_WAIT would answer that too, and draw the same reset |
| The successor remembers every tuple that it has served | That has no bound, and is lost with its agent, its bucket or its host. It could clear the mark in the usual case, and was not built |

**Cost.** A doubtful handshake's client waits until its own timeout if its last ACK was lost, it waits for the server to speak, and the handshake moves before its kernel has repeated the SYN-ACK.
A half-open socket that has not moved still repeats its SYN-ACK to a client that has left, as before.

**Tests.** The simulation now fails on a keepalive to a client that connected by another handshake. With the mark ignored it fails within its first 5,000 schedules, and with the mark 30,000 passed.
Both rounds held with seeds 183611, 7 and 4242. Floods 25773, 33132 and 39346 then showed three cases that the first fix had missed, which the table now has.

That check was at first too wide. It also failed a handshake that a delayed copy of a SYN began after its connection had ended (flood 123642), which no server can tell from a new client's. It now leaves those out.

## The last two cases

**The note that had yet to be read.** The owner's kernel answered a repeated SYN just before the agent sent a keepalive, so a client that had just connected was sent one with the old numbers.
That was about one fresh schedule in 200,000, such as 7028957, and enough to fail every `make sim`.
A sweep now fences SYN-ACKs on the tuples that it means to prompt, reads the notes, and lifts the fence after the keepalives (`TestAClientIsNotPromptedJustAfterThisKernelHasAnsweredIt`).
That test was an expected failure. It now tries the SYN before every action of the sweep.

It costs two more writes to the gate in such a sweep. A client that repeats its SYN in that moment must repeat it again, and if the agent stops just then, it connects only once an agent runs.
The gate could judge the keepalive instead, with no such wait. But it would miss a connection that came and went in a pause of the agent, so that was not built.

**The holder of a quiet bucket.** A holder answered a new client on a straggler's tuple, and a stale front let that client connect elsewhere (flood 913027931). It could not see that the owner was quiet.
It now supposes so if the bucket left it quiet, if it has answered a List, or if its agent has restarted (`TestAHolderDoubtsItsHandshakesIfTheOwnerMayBeQuiet`). Those handshakes bear the cost of a doubtful one, above.
