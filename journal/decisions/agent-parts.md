# The agent's parts, and reasons as values

**The problem.** Five types embedded `*agent`, so any goroutine could reach any field, and only a lab could run any of it. Its one unit test
searched the source for English sentences, because metric labels were chosen by matching them. A roll retried, and a drain
waited for a peer, by comparing sentences that had crossed the wire. That design was last whole in `02ecad7`.

## Ownership

The loop is now reached only through a mailbox, whose functions are *given* the loop as their argument. No other part keeps a pointer
to it, so the compiler shows what a comment used to claim. A package for each part was considered and not built: the parts share a dozen
small types, which would all have been exported.

## Where to cut for tests

| cut | what a test would run | |
|---|---|---|
| at the Node's actions | the protocol | the simulation does that already |
| at "the workers", as one interface | the loop, but not loans, tickets or descriptors | not built: that is where the agent's own bugs are |
| **at descriptors, the gate's maps and the links** | all of the agent but `linux*.go` | chosen |

The store has no twin. It would be a second etcd, with transactions and watches, and the real one starts inside a test. Peers use real gRPC and
TLS over pipes. A test with two agents and 100 connections takes 0.2 to 0.5 s under the race detector, and needs no root.

The twin counts descriptors, and its first run found a leak: an agent that stopped dropped the messages in its mailbox, and 32 restored sockets
with them. A process that exits never shows that, but an agent starts again inside its process after it was taken for dead.

## Reasons

A reason is a code and a sentence. One code for each sentence would have made some 60 metric labels, and a change to the wire for each new
message. So the codes are coarse, and programs read nothing else. A code that a newer version sends becomes `other`, never "no reason", which would be consent.
