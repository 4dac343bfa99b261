// Package repair turns a connected TCP socket into a snapshot, and a snapshot
// into a socket, with Linux's TCP repair mode. It knows nothing of fleets.
//
// The calls go in this order:
//
//	source                                  target
//	Inspect, Suspend
//	        (fence and hold)                        (fence and hold)
//	Dump    ─────────── snapshot ─────────> Restore
//	        (commit)                                (open the gate)
//	Discard                                 Activate
//
// After an abort, the source opens its gate and calls Thaw and Unsuspend, and
// the target calls Discard.
//
// Repair mode is not a freeze: a socket in it still acknowledges and
// retransmits. The caller must fence the connection's egress and hold its
// ingress, on every link but loopback, which this package uses to talk to its
// own sockets. Should the fence fail, a socket still sends nothing new: see mute.go.
//
// Descriptors are non-blocking, and the caller closes them. Other processes
// may hold duplicates, but must leave them alone until Thaw or Activate has
// returned. Those two and Discard finish from wherever a killed process left off.
//
// docs/design/tcp-state.md lists every piece of state and how it moves.
package repair
