# Cause 7: each ended connection had a route, and a claim to its tuple

**Closes** X15, H12e and N10, and the cause of X16b. Earlier attempts: [X15](X15-routes-for-the-ended.md), [H12e](H12-a-gateway-that-goes-with-the-store.md), [K21](K21-a-reset-after-both-fins.md).

## The problem

A TIME_WAIT cannot move, so its bucket's next owner gave its tuple a route that fenced resets, and an entry in the ledger. Three bugs followed from that one choice.

| because a route | the bug |
|---|---|
| shares its room with stragglers | past 200,000, a late FIN drew a reset (X15) |
| is written one by one, after a search of the bucket | freezes grew with the number that had ended (X16b) |
| says that a tuple is this connection's | a TIME_WAIT had to beat an abandoned socket by age, or be lost (H12e) |

It also fenced every reset on its tuple. So it could not stand in for a closed socket whose client had yet to close, which is owed a reset for new data. Those were destroyed after 10 s (the other half of X15).

## Options

| option | result |
|---|---|
| No reset from a bucket for 60 s after it arrives, and silence for FINs | Not built. A repeated FIN goes unanswered, and a dead gateway's clients wait a minute more |
| Acknowledge any bare FIN that has no socket, with no state | Not built. A dead gateway's client that writes and then closes sends a bare FIN beyond its data. The answer would acknowledge bytes that nobody read, and it would never be reset. Nothing in the segment tells it from a repeat |
| A shared array in place of a hash map, so that a write needs no system call | Not built. It costs 64 MB on every gateway, used or not |
| **Keep the last segment's two sequence numbers, apart from the routes** | Chosen |

## The design

The gate notes what a socket sends once it has closed. The agent reads that when it sees the TIME_WAIT, which is outside any freeze. Prepares and lists carry it, and the owner writes a handoff's in one batch while it restores the sockets.
The owner's gate answers a segment only if both of its numbers fit. So the record cannot be wrong about another connection, needs no owner, and can lie beside an open socket or another record on the same tuple.

- A TIME_WAIT never ends a connection, on either side. `Inherit.SoleAt` is gone, with the route kind `Quiet`.
- A bare FIN at the next byte is acknowledged, since that acknowledges no data. So a closed socket moves as a TIME_WAIT, and new data still draws its reset.
- A dead gateway's client on such a tuple is now reset at once. It used to wait for up to two minutes.
- If the numbers are missing, the tuple gets silence, as before. If the map is full, at 1,048,576, the whole gate resets no unknown tuple for two minutes: late, and not wrong.
- An established connection's segments used to cost a lookup each. Now they cost none.

**Wrong guess.** The first version kept the owner's TIME_WAIT only if the ledger knew that it had ended. One of 50,000 schedules with skipped gateways (seed 1152921504827751522) had the kernel know 4 ms before the worker reported it. Both sides now go by the kernel.

**Cost.** 16 MB for the map's table, and about 100 bytes for each record, in the kernel and again in the agent.

**With 63ae1b46.** It sends only the client's number, so only that very FIN is acknowledged, and the rest gets silence. It ignores records that a gateway passes on from an earlier owner, or lists after a failover.

## N10: a length from the frame

Ethernet pads a frame to 60 bytes, and a FIN with no timestamps has 54. The gate took the padding for data, and acknowledged 6 bytes too many. A veth does not pad, so no test could see it.

`stated_end` now gives every length, from the IP header. Five places had used the frame's: the FIN's number, whether a segment has data, whether it fits the tunnel, a bucket's traffic, and the offset at which a forged tunnel is looked for.
The front also cuts the padding off. The frame still counts for a batch of over 64 KiB, whose header says zero, and for a datagram so big that its data lies in pages. Neither is ever padded.
The hold only counts a frame's bytes against its memory, and the lab's captures already went by the header. The lab's router now pads, so every fleet test has such frames.

## Second reading

By a model that wrote none of the change. What it ran on a fleet is in [the next entry](cause-10-who-has-a-tuple.md#on-a-fleet).

| tests | verdict |
|---|---|
| The gate's TIME_WAITs on real kernels, and their window | As strict. The window must now be the largest, and not only open |
| The rows for the route `Quiet` | Two had no successor: that a SYN-ACK leaves on an ended tuple, and that a past owner forwards a late FIN. `TestAnEndedConnectionAnswersOnlyForItself` has them now |
| The core's, now `ledger_ended_test.go` | As strict. Where a TIME_WAIT or a connection had to win, both must now be kept |
| `TestALateReportDoesNotLetAResetOut` | Rightly gone: no report reaches a record |
| `TestFront`'s packet with options | It was malformed before, and its fate is the same |
| The crash at `keep-ended`, and the transcripts `quiet_ends` and `spent_straggler` | As strict |
| The simulation's `standsInFor` | As strict: it still excuses only the death of the bucket's owner, after both FINs |
| The lab's survey, by which chaos excuses a reset | **It was looser.** A record outlasts its bucket's departure, so a past owner's death would have excused a reset after both FINs. It now skips a bucket that has left |
