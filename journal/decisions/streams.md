# A handoff's messages go on streams

**The problem.** A profile of 4c1246d1 gave 20 µs of each move to gRPC and its TCP, and some of 34 more to encoding. That was with handoffs of 100. A freeze of 5 ms needs handoffs of 30 to 60, and
each sends seven messages whatever its size, so that share would have doubled. gRPC also put two more goroutines between a message and the socket at each end, and its calls had to be shared and ended by timers.

**The design** is `control/wire/stream.go`. Each agent keeps one TLS connection to each peer, with one goroutine that writes and one at the far end that reads and posts to the loop. It goes to port 7400, and ALPN
takes it out of gRPC's hands just after the handshake. So the lobby, the roles and the hanging up on a revoked certificate are the ones that gRPC's callers meet.

| choice | what lost, and why |
|---|---|
| one connection, with large messages in pieces of 32 KiB that take turns | One for each class of message needs no reassembly. But each costs a handshake and a slow start, and one huge snapshot would still hold up the next large one |
| pieces go round in turn | Shortest first has the better mean, but starves a huge snapshot for as long as a drain keeps the link full, and its client is frozen |
| an answer counts messages, and comes 25 ms late | One for each message doubles the system calls. Nothing waits for it but the sender's memory. A refusal goes at once, since it ends a freeze |
| a peer is dead after 2 s with no answer, and it answers pieces too | gRPC's calls had 2 s and a second for each megabyte, which gave a dead peer 100 s for a large snapshot |
| the fleet's wire version chooses between streams and gRPC | Falling back by ALPN would speed up a fleet that has yet to raise its versions. But each peer would need a state, which a rollback makes stale |
| one function for each type both writes and reads it | A test fills every field by reflection, so a new field that is left out fails there |

**A wrong guess.** That a lasting stream behaves as gRPC's lasting connection did. A host that loses its power closes nothing, and the first write after its boot draws a reset. With gRPC a drain's probe took that reset, and was
repeated. On a stream of its own the first Offer took it. So a message whose stream *breaks* gets one more stream. The protocol allows repeats, and the target's Admit, which used to be lost in that case, now arrives too.

## What it gained alone

| | before | after |
|---|--:|--:|
| writing and reading a Prepare of 48 snapshots of 500 bytes (`BenchmarkAPrepareOf48`) | 73 µs, 265 allocations | 30 µs, 6 |
| both agents' CPU for a move; 8,000 connections on five cores, handoffs of 80, one run each | 223 µs | 171 µs |

The host was shared, and the workers' figure fell by a fifth in that pair too, with no change to them. So **most of the second row is noise.** A profile is steadier: with handoffs of 42, the streams take 11.5 µs of each move,
of which TLS's writes are 6, and decoding 1.5. That is about 480 µs for a handoff.

**The roofline** is the system calls: five of the seven messages wait for the one before, so each needs a write, a wake-up and a read. The Ack and the Receipt already share writes when they come together.
Writing from the loop itself would save five wake-ups, but a full socket would then stop the loop.
